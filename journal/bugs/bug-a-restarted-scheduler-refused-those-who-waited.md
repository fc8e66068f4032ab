# A scheduler that had just restarted refused the requests that had waited for a pod

**Status:** fixed

**Found by:** the campaign, on seed 21000001, once a change to the turns had made it draw other faults.

**How it showed.** A geography's only scheduler was killed. Nine requests, most with minutes to spare, came back to its successor and got `503`.

**Cause.** A request waits only under the controller's promise, which comes every 3 s. On lossy links the successor heard none for 11 s.

**Fix.** In a fleet that deals models, a scheduler assumes that promise for its first 18 s, for each model and region. It does the same for a model that has just been published.

**Test.** `test_most_bound_requests_are_served_while_their_models_take_turns` in `tests/lab/fuzz/test_campaign.py`.

**Cost.** If every controller is down, such a scheduler's requests for a model with no pod get their `503` up to 18 s later.
