# Replacing the store's disks in turn destroyed the archive

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** Each of three nodes was started on an empty disk once all were healthy. About 540 MB of 641 MB were lost, and
final requests became `unknown`.

**Cause.** `/healthz` asked only NATS, which knows nothing of the archive.

**Fix.** The archiver marks its disk while the archive accounts for every number that has left the live logs, and `/healthz` needs
that mark. Holes are filled in slices of three seconds, so a long copy holds up no new message. See [what a copy
holds](../what-a-copy-holds.md).

The first fix fetched for 3 s and then rested for 2 s, so 641 MB took 129 s over 100 Mbit/s, and over 150 s on crowded cores. A node now rests only when no
peer was still sending (`test_an_empty_archive_is_filled_with_no_pause_between_looks`).

**Test.** `test_a_node_on_an_empty_disk_is_healthy_only_once_it_has_the_archive` in
`tests/cluster/store/archive/test_holdings.py`.

**Cost.** A node is unhealthy for as long as the copy takes, and while it has a hole that only an absent peer could fill. Our
first try kept a lone node unhealthy for ever, since it has no stream until its first writer comes. A node with no peers now needs
no mark.
