# Look-ups expired while two archives had the records

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** After one node had been short of room, one look-up in three was expired or not final.

**Cause.** A reader believed the first archive that answered.

**Fix.** It believes that a range is gone only if most archives lack it, and none that answers has it. If one did not answer, the read says so, and a look-up gets `503` in place of `request_expired` (rule 4). See [what a copy
holds](../what-a-copy-holds.md).

**Test.** `test_what_any_archive_has_is_read_and_backed_up` in `tests/cluster/store/archive/test_holdings.py`, and `test_absent_archives.py` beside it.

**Cost.** A read across a dropped range asks every archive. While a store node is down, no request is called expired for lack of room.
