# Three of eight pods on an Azure machine never read its notice

**Status:** fixed

**Found by:** a model that tested the readers of notices against the clouds' documents, on a stand-in that answers five requests in any second.

**How it showed.** Three pods got `429` on every poll. They read a notice of 30 s after 27 s or more, or never.

**Cause.** Each pod slept for exactly a second, so the same pods came too late in every round.

**Fix.** Each pause is drawn between 0.5 and 1.5 s. Jitter after a refusal alone would not do, since the five winners would keep their places. Live, all eight read the notice within 2.9 s (one run). The stand-in's sliding window is a guess at Azure's.

**Cost.** A notice is read up to 0.5 s later in the worst case, and 0.04 s later on average.

**Test:** `test_eight_pods_of_one_machine_all_get_answers_within_azures_limit_on_polls` in `tests/providers/test_notices.py`.
