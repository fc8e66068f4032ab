# A model that was just published answered 503 for three seconds

**Status:** fixed

**Found by:** the campaign of needs

**How it showed.** Its first requests were not allowed to wait for a pod.

**Cause.** The controller's promise to deal pods reached a model's queue only with the next prices.

**Fix.** A new model's queue starts with the promise that the others have.

**Test.** Seed 139 of `tests/lab/fuzz/test_needs_campaign.py`.

**Cost.** None.

**What is left.** A fleet of one model gets no such promise, so its second model is still refused for those seconds.
