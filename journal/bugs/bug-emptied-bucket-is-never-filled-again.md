# An emptied bucket was never filled again (R11)

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** The place of `--archive` lost its files. A later restore from it printed no gap, and billed 0 of 50 requests.

**Cause.** The mirror listed the place once.

**Fix.** It checks the place as a backup does, every 30 s, or less often if that would take over 2% of its time. It uploads again
what is missing or damaged. See [what a copy holds](../what-a-copy-holds.md).

**Test.** `test_a_bucket_gets_again_what_it_has_lost_or_spoiled` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** A lifecycle rule removes a file for good only once the nodes have dropped it.
