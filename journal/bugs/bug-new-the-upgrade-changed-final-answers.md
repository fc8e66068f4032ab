# New: The upgrade changed answers that were already final

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** A request that was resumed before its first token had `first_token` in its final timeline under 0.2.0, and none after the upgrade: 1 to 4 of about 230 answers.

**Cause.** An answer is worked out from its records at each look-up, and the rule of [W20](bug-w20-the-first-token-is-misdated.md) was applied to old records too. So were the newer rules for which plan an answer shows.

**Fix.** Connections are now numbered from 2^31, so a lower number shows that 0.2.0 wrote a record. Its first token, and the records that make it final, are read by that release's rules.

**Test.** `test_an_answer_that_was_final_under_the_last_release_keeps_its_records_and_its_first_token`, in `tests/api/test_request_log.py`.

**Cost.** Such an answer keeps a time or a plan that those fixes would have corrected, for the 47 hours that it is kept. One exception is deliberate. Where 0.2.0 [named the wrong pods](bug-w19-earlier-pods-are-named.md) after a move back whose record was lost, an answer cannot be both true and unchanged, and the upgrade corrects it (`test_the_last_releases_records_of_a_move_back_name_the_pod_that_finished`).
