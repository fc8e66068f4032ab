# New: With a store of one, a flipped bit and a crash made completed replies final as `cancelled`

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** 20 streams broke after 6 tokens, and were resumed and completed. The store was killed, and a bit flipped in an older file. All 20 were then final as `cancelled`, with 6 tokens of 60.

**Cause.** NATS takes the rest of a damaged file for deleted, and a store of one has no peer to be compared with. Readers checked only a stream's start and its end.

**Fix.** The log never deletes in its middle, so a reader takes any such deletion for a loss. Nothing follows from a missing record if the request came before the last hole's end.
On real engines a hole may hide a rival to a completion, which is then final with `usage_in_doubt`.

**Test.** `tests/api/test_retention.py::test_nothing_follows_from_the_absence_of_records_where_the_log_has_a_hole`. The tester's script exits with 0, and gets `unknown`.
`test_a_completion_is_in_doubt_if_the_log_has_a_hole_where_a_rival_may_have_been` is in `tests/api/test_two_completions.py`.

**Cost.** Until a hole has been dropped, earlier requests of that shard that are not yet final are `unknown`, or `request_expired` if none of their records is left.
