# New: A store disk that had lost its `floors` passed for one of 0.2.0

**Status:** fixed

**Found by:** the project's developers, by reading the code

**How it showed.** By reading, and then on files written as NATS would. With `floors` torn or lost, a vanished file of the oldest records passed for
expired, so that node could lead, and deny them. A digit that flipped in `floors` did the same.

**Cause.** 0.2.0 noted no floors, so on a disk without them whatever had gone from a stream's start was taken on trust.

**Fix.** `floors` has a checksum, and without a whole one nothing is taken on trust. Only a disk whose `nats.conf` is that of 0.2.0 gets floors from what
it has, once.

**Test.** In `tests/cluster/store/test_replicas.py`, `test_a_vanished_file_is_missed_though_the_floors_are_damaged_too` and
`test_only_a_disk_that_an_older_release_ran_has_its_start_taken_on_trust`.

**Cost.** A disk of 0.2.0 is read once more at its first start. One that has lost only `floors` may be copied again needlessly.
