# A resumed, unstreamed tool call lost its cache hit

**Status:** fixed

**Found by:** a model that tested the clients on real vLLM

**How it showed.** After one reset of its connection, a warm chat with tools was told and billed an unknown hit, where the undisturbed call had 896 tokens of 963. The same attempt had finished the reply.

**Cause.** An engine gives such a reply's hit only at its end, so the first leg's plan was still an estimate. The resume recorded the true figure, but any estimated plan made the hit unknown. The resume also worked out its usage before that figure had come.

**Fix.** What the pod told a resume confirms an estimated plan, as it does one that awaited a prefix. The resume works its hit out again when it is told.

**Test.** The last of `tests/api/test_claimed_hits.py`.

**Cost.** Such a resume keeps its view of the records until it ends.
