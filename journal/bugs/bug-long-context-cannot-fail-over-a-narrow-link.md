# A long context could not fail over a narrow link

**Status:** fixed

**Found by:** a model that tested the core against the promises

**How it showed.** A context of 900,000 tokens lost its pod, never reached the idle pod across a link of 1 Gb/s, and timed out.

**Cause.** All of an offer's pieces were sent at once, and the pacer drops what would wait over two seconds.

**Fix.** Pieces go at the pace of the sender's quota, by the code that replays use. Long offers to a region go one at a time, and the time for an answer counts from the last piece.

**Test.** `tests/scheduler/test_models.py::test_a_very_long_context_fails_over_across_a_narrow_link`.

**Cost.** Long offers use at most 80% of a scheduler's quota.

**What failed.** At first all long offers shared the link. Of 50 streams of 140,000 tokens, 39 then stood still after 90 s, as a model that tested the fix found. One at a time, all had moved in 15 s, live.
