# An append that got no answer let a final answer stop being final

**Status:** fixed

**Found by:** the check of clients' records against the promises.

**How it showed.** On a machine that was short of CPU, 11 look-ups said `final: false` of requests that had been final. That
run's logs were not kept, so the cause below was found by reading, and then reproduced in virtual time.

**Cause.** [An earlier fix](bug-final-answer-stops-being-final.md) described an ended request without the store if its recorders
had seen nothing so recent into the log. But a slow store can keep an append whose caller has timed out. The far recorder or the
scheduler itself can also ship the end, unheard by that trio. A settler then makes the verdict.

**Fix.** Without the store, a look-up of an ended request gets `503` unless that scheduler has read its verdict. The body has
`last_known`, now also for a request that cannot be resumed and has failed or been cancelled.

**What was rejected.** Recorders could count each unanswered append as stored. They try all through an outage, so that comes to
the same answer with more code. A cut-off region hears the same whether or not its last messages arrived, so no rule there can
keep both the `200` and the promise.

**Test.** `test_a_final_answer_is_not_reopened_by_recorders_that_never_heard_that_the_log_has_its_facts` in
`tests/api/test_across_regions.py`.

**Cost.** A request that cannot be resumed, and ends while the store is away, used to get `200` from 4 s into the outage. Its plan,
timeline and cache hit must now wait for the store.
