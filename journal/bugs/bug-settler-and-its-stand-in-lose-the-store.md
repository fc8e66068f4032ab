# Nobody settled when a settler and its stand-in lost the store

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** Two gates of one region lost the store, and half of all requests got no verdict.

**Cause.** A partition had one stand-in, its owner's neighbour.

**Fix.** One node of each role and region also stands by, and they begin in turn.

**Test.** `test_another_node_stands_in_for_listed_nodes_that_settle_nothing` in `tests/records/test_settler.py`.

**Cost.** Each of those reads four checkpoints every 15 s.
