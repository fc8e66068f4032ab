# A resume got no token for seconds beyond its plan

**Status:** open

**Found by:** a model that read the manual and the journal (A30)

**How it showed.** A resume with 10 s left was planned for 1.2 s, and had no token in 7.2 s, while its server computed 6,624 tokens for another recovery.

**Cause.** A server runs recoveries in the order in which they are needed, so a later one can overtake one that was granted, even if it must miss its own deadline. A simulation with those sizes loses both.

**Fix.** None has landed. A recovery that cannot be in time should go last. [Not letting long ones be overtaken](bug-a24-overloaded-servers-miss-deadlines.md) made no clear difference.

**Test.** `tests/scheduler/test_mass_failure.py::test_a_short_recovery_is_not_overtaken_by_a_long_one_that_misses_its_deadline_anyway` is expected to fail.
