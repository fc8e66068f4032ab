# `--first-wins` restored the older of a place's two stores

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** Half of the time, everything since an earlier restore was left out.

**Cause.** A place's stores were ordered by their random ids.

**Fix.** The option decides only between sources that the operator has put in order. Otherwise the restore lists each folder with
its last write, and is refused. The newest does not win, since that may be an empty store that was started by mistake. See [what a
copy holds](../what-a-copy-holds.md).

**Test.** `test_first_wins_does_not_choose_between_the_stores_of_one_place` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** The operator must name the folder.
