# New: Losing a region's disks took both copies of a completion

**Status:** fixed

**How it showed.** Both schedulers of a region were wiped at once, 0.4 s after three replies were seen complete. Those
were `unknown` for good. With the store away, it would have taken all of the outage's.

**Cause.** L6's copy goes to the nearest scheduler, which shares its region's fate.

**Fix.** Another region gets a copy as well (`FarCopySender`), and an ending waits for it. The wait can now outlast a
heartbeat, so a held stream gets keep-alives. As in L6, a window must remain: no ending waits for a region that has
stopped answering, nor into the last 0.3 s of its deadline.

Live, that left a sibling. Three regions were wiped 12 s apart in one outage of the store, and 192 completions were lost,
because a lost copy was never made again. A scheduler that starts with an empty log and no store is now sent its own
records, and those of the schedulers that copy to it (`refill.py`). That begins 3 s after it asks.

**Test.** `tests/api/test_record_safety.py::test_no_reply_is_seen_complete_before_another_region_has_its_record`,
`test_a_completion_outlasts_its_region_while_the_store_is_away`, `test_it_outlasts_every_disk_if_they_are_lost_in_turn`,
`test_a_stream_gets_keep_alives_while_its_ending_is_held`
and `test_only_the_first_ending_waits_for_a_region_that_is_away`. The review has no script.

**Cost.** Every reply ends one or two round trips to the nearest region later: live on `laptop`, 104 ms after its last
token at the median and 183 ms at the 99th percentile, against 2 and 10. Its tokens do not wait, unless it is not streamed.
A connection that breaks in that time leaves a `completed` whose client did not see it end. Records cross a link once more, at up to 64 KB for each round trip. A scheduler that writes more than that
falls behind, and its endings then stop waiting. An outage's records are logged and stored three times, and more
after a lost disk. One more message.
