# A flipped bit in an archive's index hid final answers

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** One look-up in three was not final, for good.

**Cause.** SQLite checks no content.

**Fix.** Each search compares the rows of its token with their checksum, and a mismatch rebuilds the index. The scrub also
compares each file with its rows. See [what a copy holds](../what-a-copy-holds.md).

**Test.** `test_a_flipped_bit_in_the_index_hides_no_message` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** An index that an earlier release has changed after a rollback is rebuilt once.
