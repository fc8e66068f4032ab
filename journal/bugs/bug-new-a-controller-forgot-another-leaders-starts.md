# New: After a restore of the store, a controller that led again forgot another's starts

**Status:** fixed

**Found by:** an independent tester of the store, by reading

**How it showed.** In a test, the store was restored, and another controller led and started a pod. The first then led again, and ran
`start` for that name too.

**Cause.** It preferred its own last desired state to one of a lower revision and no later term. But a restore takes terms back as well.

**Fix.** When it prefers its own, it adds the starts and the endings that only the stored one has.

**Test.** `tests/providers/test_commands.py::test_a_controller_keeps_what_a_leader_of_a_lower_term_did_in_a_restored_store`.

**Cost.** None.
