# After seven months, no store node could restart

**Status:** fixed

**Found by:** a model that tested the store at its limits, with the totals of 210 days.

**How it showed.** A restarted node waited for ever "for most of the other store nodes", which were healthy. A second restart stopped all writes.

**Cause.** A keeper's report listed every key of every table in one message. The usage table gains 1,536 keys a day, and at 8 MiB the answer failed with no word. A waiting node also asked one question for each gap between its revisions, and those grow alike.

**Fix.** The asker sends a digest of each of about 256 stretches of its revisions, and the answer has only the keys of the stretches that differ (`cluster/store/summaries.py`). Keys in an equal stretch are the same at both, so the rule for damage is unchanged, and no question is asked about its gaps. An answer has at most 50,000 keys of a table. The summary travels in a header, which a keeper of 0.4.0 ignores.

**What was rejected.** Sending the whole list in pages would still move 78 MB between regions after five years, again and again. Leaving out old keys would hide the loss of old totals. Counts of keys prove nothing between nodes that are at different revisions.

**Cost.** With five years of keys (2.8 million, in memory and not on real nodes), a summary has 7.6 KB and an answer between equal tables 14 KB, in place of 104 MB. Each takes 1.1 s of CPU, and a restart spends 8 s on passing over the gaps (one run, on a busy machine). Each keeper still holds every key in memory, and looks less often as that takes longer.

**What is left.** A keeper of 0.4.0 cannot answer at that age, so such a store must be upgraded by stopping all of its nodes.

**Test.** `tests/cluster/store/test_old_age.py`.
