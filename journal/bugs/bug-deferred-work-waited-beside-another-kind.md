# Deferred work waited beside an idle pod of another kind

**Status:** fixed

**Found by:** the fault campaign

**How it showed.** On seed 715303307 a deferred request never started.

**Cause.** The planner drew only prefill pods of one kind, whose decoder was slow. The idle pod of the other kind could get no cache from them.

**Fix.** Before it gives up, the planner also draws from each region's decoders of the kinds that it has not tried.

**Test.** `tests/lab/fuzz/test_campaign.py`.

**Cost.** In a fleet with pools, a request that finds no plan costs one more pass over each region's light decoders.
