# A23: Some of the store's traffic is not paced

**Status:** partly fixed

**Found by:** a model that read the manual

**How it showed.** Membership, settings and backups cross links unpaced. So did reads of records from a store of one node, or from one that was started by hand.

**Cause.** Only a node with peers had a pacer, and only `up` knows which link lies between a store node and its client.

**Fix.** Under `up`, a lone node of a fleet with several regions has a pacer too, and far readers use it. The rest was not attempted. It needs each store node and each command to know its region, and a quota of its own, so that heartbeats never wait behind a copy. Sending every client through the pacer would slow the near settlers to a link's quota, and its port may be closed to them.

**Test.** The last two tests of `tests/cluster/store/test_failing_nodes.py`. The second is expected to fail.

**Cost.** One more process. The first version also cut far nodes off from a lone node of an earlier release, which has no pacer. A model that tested the fix found that. They now ask the node (`tests/cluster/store/test_earlier_lone_stores.py`).
