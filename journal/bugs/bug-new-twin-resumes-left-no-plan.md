# New: After two resumes at once, a final record had no plan

**Status:** fixed

**Found by:** the promise check

**How it showed.** 33 final records had `plan: null`. In 23 of them nothing was lost or cut off: the plan with the answer's pods was there, among `earlier_plans`.
Of the others, five lacked the records of a scheduler that was frozen or killed, as is documented. Five lacked a move but had the ending that its scheduler wrote next, each as the store
went out of reach. That is how [a holder that logged out of order](bug-new-a-held-move-was-overtaken.md) shows, but the store's order was not kept, so it is not proven.

**Cause.** An ending's pods were compared only with the plan that was made last. If that was another connection's, the ending's own plan was taken for one that is not on record.

**Fix.** They are then compared, with the transport and the reason, with that connection's latest plan. If it made none, or was given a completed reply, another's will do. For one that made none, another tester showed that it may be an earlier plan too. Records of 0.2.0 are read as before.

**Test.** `tests/api/test_plan_of_an_outcome.py`.

**Cost.** `earlier_plans` can have a plan that another connection made later than `plan`.
