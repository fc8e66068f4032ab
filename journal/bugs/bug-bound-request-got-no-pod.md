# A bound request never got a pod

**Status:** fixed

**Found by:** a model that tested the core, and a model that followed the manual on real engines

**How it showed.** An EU tenant got `503` until its deadline, beside an empty pool.

**Cause.** Any model's pod inside counted as room. A prompt that waited to be rendered was not reported as bound. A region that started empty was rented only prefill pods.

**Fix.** [Needs are constraints](../needs-as-constraints.md). The queue for a server reports where one is wanted, and an empty region's pods decode.

**Test.** `tests/lab/fuzz/test_needs_campaign.py`, checks `unordered` and `unmet`.

**Cost.** One bound request keeps a pod inside for five minutes.
