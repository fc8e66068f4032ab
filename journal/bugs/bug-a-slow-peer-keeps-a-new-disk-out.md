# A slow follower kept a new disk out

**Status:** fixed

**Found by:** a model that tested the store at its limits, with five nodes, steady writes, and one follower whose syncs took 0.3 s.

**How it showed.** A node on a new disk set aside 20 sound copies in 120 s, and was not admitted.

**Cause.** A copy counted as short if any replica began earlier. The follower had yet to apply the last trim.

**Fix.** A follower's word counts only against a copy that is shorter than a trim can leave. That is the rule by which every other comparison judges a log. A copy must still reach as far back as its leader.

**What was rejected.** Waiting for the follower would tie the new node's admission to the slowest disk.

**Cost.** A copy from a leader that has lost the start of a log, and still has over half of its limit, is kept. The other nodes' archives take those messages from their own replicas.

**Test.** `test_a_copy_is_short_if_a_follower_has_more_than_its_leader`, in `tests/cluster/store/test_short_copies.py`.
