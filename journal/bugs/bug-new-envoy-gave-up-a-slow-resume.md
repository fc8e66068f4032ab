# New: The shipped Envoy gave up any resume that took over 0.4 s

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** A resume that every scheduler needed a second to answer, as when a real engine must render its
prompt, got `504` from Envoy each time.

**Cause.** Envoy allows a resume 0.4 s at each scheduler, to pass over frozen ones, and asked for no sign of life.

**Fix.** It asks for `102` lines on a resume too, and the first comes after 0.1 s.

**Test.** `test_a_resume_that_takes_a_while_to_answer_is_not_given_up` in `tests/api/test_envoy.py`.

**Cost.** If a scheduler freezes or refuses after its `102`, the next try is the client's and not Envoy's.
