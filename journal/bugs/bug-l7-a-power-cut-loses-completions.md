# L7: A power cut lost the last completions

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Replies that clients had seen complete in the last half second were `unknown` for good.

**Cause.** The log was synced only while shipping was behind.

**Fix.** The finish event and `[DONE]`, or a whole unstreamed answer, wait for a sync that all endings of that moment
share. Tokens do not wait. The wait is at most 0.25 s, is shorter than a promised heartbeat, and ends 0.3 s before the
deadline. Two windows must remain. No disk may stop a stream, so behind a slower one a completion rests on its peer's
copy. And a record and a send cannot be one step: a scheduler that dies between them leaves `completed` for a client
that saw a broken connection. The other order would lose bills.

**Test.** `tests/api/test_record_safety.py::test_no_reply_is_seen_complete_before_its_record_is_synced` and
`test_an_ending_is_not_held_past_its_deadline`. `power_cut_loses_completions` exits with 0.

**Cost.** Live, on `laptop` with `short-chats` at `--load 0.03`, one run each on four cores of a busy machine: an ending
waited 2.8 ms at the median and 7.9 ms at p99, for its sync and its copy together. A scheduler's CPU time went from 9.3
to 10.2 ms a request. At ten times that load, which overloaded those cores with or without the fix, it went from 3.1 to
3.4 ms, and an ending waited 117 ms at the median and up to 1 s, since the loop itself was late.
