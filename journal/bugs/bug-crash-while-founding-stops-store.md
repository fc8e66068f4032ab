# A crash while a restored store was founded stopped it

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** The restored node was killed just after it sealed its disk. The other two then waited for an operator.

**Cause.** They had elected leaders meanwhile, and their longer Raft logs passed for the last copy of a write.

**Fix.** Nodes also say which write is the last in each stream. A log that ends in the same write as a whole disk's has nothing
more to lose.

**Test.** The case `it has only seen more elections` in `tests/cluster/store/test_turns.py`.

**Cost.** One more field in what a node says of itself. Our first try asked only waiting nodes, and the sealed one had opened.
