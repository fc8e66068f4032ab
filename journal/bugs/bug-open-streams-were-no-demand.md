# Lost pods were not replaced for open streams

**Status:** fixed

**Found by:** a model that tested the core

**How it showed.** Three of four full servers were preempted, nothing was ordered, and half of the streams missed their deadlines. A removed model's stream died with its pod.

**Cause.** Demand was the rate of new requests times their work. A removed model was owed nothing, and no pod could start with it.

**Fix.** [Needs are constraints](../needs-as-constraints.md). Schedulers report the pods that stalled streams would fill. A removed model is owed a pod while it has streams.

**Test.** `tests/lab/fuzz/test_needs_campaign.py`, check `unmet`.

**Cost.** Streams that share a prefix are counted whole, so too many pods may be rented for a boot.
