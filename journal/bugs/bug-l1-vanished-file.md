# L1: A vanished file of the store passed for expired

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** One node lost its oldest file, and all three restarted. It went first, denied 16 of 20 confirmed writes, and taught the gap to new
disks.

**Cause.** A node that goes first judged its request log by its own files, in which a gap at the start looks like expiry.

**Fix.** One rule, in `cluster/store/replicas.py`, replaces the guesses: a replica is damaged if another has a message that it has passed, does not
have, and that no limit of the stream can have removed. Every node that starts applies it against each peer, waiting or running. A stream's limit can
grow, so each node notes how far its start has rightly moved.

At first a new store under `up` made that note only seconds after its start. A disk that lost a file before then passed for one of 0.2.0, and was
trusted, which failed a live test now and then. The note is now made before the server starts
(`test_a_new_disk_is_not_trusted_like_one_of_an_older_release_before_its_keeper_has_looked`).

**Test.** `tests/cluster/store/test_last_copies.py::test_a_vanished_file_of_the_oldest_records_is_copied_again_though_all_restart`, and
`tests/cluster/store/test_replicas.py::test_what_counts_as_lost`. `vanished_file_passes_for_expired` exits with 0.

**Cost.** A new file, `floors`, on each store disk. A disk of 0.2.0 has none, and is trusted at its start for that one start. Waiting nodes exchange
more than before: about 70 bytes for each key, and for each 1,024 messages.
