# A reserved pod was retired to make way for a need

**Found by** the core campaign, on 4 of 250 new seeds. The table of needs brought this bug.

**Cause.** A need with no pod may take the place of a pod in a pool that could serve it. That rule did not ask whether the pool was reserved.

**Fix.** A reserved pod changes its model in place where it can. It is started anew only if it decodes and its provider has no other way to change a model.

**Test.** `test_no_reserved_pod_is_retired_to_make_way_for_a_need` in `tests/lab/fuzz/test_campaign.py`.

**Cost.** A need that only a reserved pool could serve waits while all of that pool's free pods are prefill pods.
