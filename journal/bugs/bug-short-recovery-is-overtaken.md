# A resume got no token for seconds beyond its plan

**Status:** fixed

**Found by:** a model that read the manual and the journal (A30)

**How it showed.** A resume with 10 s left was planned for 1.2 s, and had no token in 7.2 s, while its server computed 6,624 tokens for another recovery.

**Cause.** A server runs recoveries in the order in which they are needed. The one with the longest reply was needed first, even if it had to miss its deadline, and then both missed.

**Fix.** A recovery whose prefill and known reply cannot end in time even alone goes behind all others with near deadlines. No recovery counts as needed before its prefill could end, which also covers a long prompt whose reply has no known length.

**Test.** `tests/scheduler/test_mass_failure.py::test_a_short_recovery_is_not_overtaken_by_a_long_one_that_misses_its_deadline_anyway`, and the test after it.

**Cost.** A stream that must miss its deadline gets fewer tokens before its error.
