# New: A store node with a corrupt snapshot on a half-copied disk never came back

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** A node was killed while it copied, and one byte of a Raft snapshot went bad. Its watchdog then killed it at every start: 51 times in a minute.

**Cause.** The watchdog's note was heeded only on a disk that had finished copying.

**Fix.** A half-copied disk with that note is set aside, and copied afresh. Any other with data counts as damaged. Setting data aside removes the note.

**Test.** `tests/cluster/store/test_disk.py::test_no_server_is_started_again_on_files_that_the_last_could_not_read`.

**Cost.** The copying starts again.
