# New: Requests for an adapter failed though a healthy engine had it

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** With the adapter on one engine of three, 8 and then 11 of 24 requests in a burst got `engine_error`.

**Cause.** They were offered to the other engines too. After that failure, one "busy" from the right pod ended a request.

**Fix.** While some decode pod has the adapter, no plan uses a pod that lacks it. A pod no longer reports one that its engine has lost.
Testers of this fix found that requests waited for `429` while the only such pod was closed, and that a lost connection could leave an adapter unexamined.
They now [wait briefly, and then get `502`](bug-new-a-pause-failed-an-adapters-requests.md), and the examination is repeated.

**Test.** `tests/engine/vllm/test_one_model.py::test_an_engine_that_lacks_an_adapter_is_not_asked_for_it_while_another_has_it`,
`test_a_request_for_an_adapter_whose_only_engine_is_dead_fails_and_is_not_told_of_an_overload` and the one after it.

**Cost.** Each offer for an adapter looks at every pod.
