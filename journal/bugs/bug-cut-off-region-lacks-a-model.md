# A cut-off region refuses the models that it does not run

**Status:** no bug

**Found by:** a model that read the manual and the journal (A29)

**How it showed.** Requests got `503` though their region had sound pods, probably of other models.

**Why it is no bug.** That is the promised answer when no pod of the model is in reach, and it sends the client to another scheduler. The region goes on serving its own models. Only the leading controller changes a pod's model, and a cut-off one must not act. `docs/models.md` states the limit.

**Test.** `tests/scheduler/test_open_refusals.py` now requires both answers, where it had an expected failure. The models of the pods in the live cases were never checked.
