# A broken watch listed every Node and Pod each second

**Status:** fixed

**Found by:** a model that read the code

**How it showed.** It was not run. An API server that refused watches would get a whole list of Nodes each second, and one of Pods in each round.

**Cause.** Neither had a backoff.

**Fix.** The pause doubles with each watch that fails soon, up to 16 s. A pod that is expected and missing still causes a list at once.

**Test.** `tests/providers/test_kubernetes.py::test_a_watch_that_is_always_refused_is_tried_ever_more_seldom`.

**Cost.** While watches fail, a lost pod or a taint may be seen 16 s late.
