# New: Losing a region's disks took both copies of a completion

**Status:** given up for what is left, and otherwise fixed

**Found by:** the project's developers; how is not recorded

**How it showed.** Both schedulers of a region were wiped at once, 0.4 s after three replies were seen complete. Those
were `unknown` for good. With the store away, it would have taken all of the outage's.

**Cause.** L6's copy goes to the nearest scheduler, which shares its region's fate.

**Fix.** Another region gets a copy as well (`FarCopySender`), and the ending of a resumable reply waits for it. The wait can now outlast a
heartbeat, so a held stream gets keep-alives. As in L6, a window must remain: no ending waits for a region that has
stopped answering, nor into the last 0.3 s of its deadline.

At first every ending waited, which made a worse bug. A kill or a hang-up in those 100 ms left a final `completed` for a
client that had an error, could not resume, and if it was not streamed had no token at all. The record must come either
before the ending or after it, so no wait is free of this. Such an ending now waits only for the disk and the neighbour.
Its record is sent to the other region ahead of it, outside the batches, and is lost only if that message is too.
A tester found that it still waited if the neighbour was away, or there was none, since the first copy then crosses a link: 24 of 60 streams that
a kill broke were `completed`. It now waits for no other region even then.

Live, that left a sibling. Three regions were wiped 12 s apart in one outage of the store, and 192 completions were lost,
because a lost copy was never made again. A scheduler that starts is now sent its own
records, and those of the schedulers that copy to it (`refill.py`). That begins 3 s after it asks.

The rest cannot be fixed. A region that is cut off hears the same whether its disks will last or not. It must complete replies in the run where they last, so it
completes them in the other too, and no node outside it has then had a byte of them.

**Test.** `tests/api/test_record_safety.py::test_no_reply_is_seen_complete_before_another_region_has_its_record`,
`test_a_completion_outlasts_its_region_while_the_store_is_away`, `test_it_outlasts_every_disk_if_they_are_lost_in_turn`,
`test_a_stream_gets_keep_alives_while_its_ending_is_held`, `test_an_ending_that_could_not_be_fetched_again_does_not_wait_for_another_region`,
`test_nor_does_it_for_want_of_a_neighbour`, `test_but_its_record_sets_out_first_and_so_outlasts_its_region` (of which one case is expected to fail)
and `test_only_the_first_ending_waits_for_a_region_that_is_away`. The review has no script.

**Cost.** Every resumable reply ends one or two round trips to the nearest region later: live on `laptop`, 104 ms after its last
token at the median and 183 ms at the 99th percentile, against 2 and 10. Its tokens do not wait, unless it is not streamed.
A connection that breaks in that time leaves a `completed` whose client must resume to see it end. Any other reply costs one more message across a link. Records cross a link once more, at up to 64 KB for each round trip. A scheduler that writes more than that
falls behind, and its endings then stop waiting. An outage's records are logged and stored three times, and more
after a lost disk. One more message.

**Since [recorders](../recording-first.md) replaced the request log,** the mechanisms above are gone. The test is in `tests/api/test_record_safety.py`.

**A second attempt.** The writer took its region for cut off as soon as one far recorder missed one batch. It now tries every
region and the store first, and uses the store for the far copy while only that answers. The first endings of a real cut
wait 0.75 s. The test is
`tests/records/test_recorder.py::test_every_end_leaves_its_region_while_anything_outside_is_in_reach`.

**Known issue.** A reply that completes while no other region and no store answers within 0.75 s, or by its deadline, becomes
`unknown` if its region's recorders lose their disks before any copy has left.

**What is given up.** A cut-off region must serve, and nothing that it writes can leave it. Only refusing every request during
a partition would close this.

**After the partition.** The check of the promises lost 59 completions whose disks were wiped 5 s after the partition had
healed. They could leave their region only through the store, which had no leader for 6 s more. A scheduler now keeps its last
2,000 such ends, and sends them to the first far recorder that answers.
`test_ends_from_a_partition_leave_their_region_once_it_heals_though_the_store_is_still_away` in
`tests/records/test_recorder.py` shows it.

**The rest of the backlog.** Older ends, and those from before a restart, still waited for the store. A scheduler now tells its
recorders which batch never left (`FactsStranded`), just before it tells the clients. While its shipments fail, each recorder
relays the ends in those files, and in the files of its earlier runs (`records/relay.py`). The four cases of
`test_so_do_ends_that_only_its_recorders_still_have` failed before. To relay every file would have needed no new message, but each
plain outage of the store would then have stored every end three more times.

It costs one small message for each batch of a cut-off region, and up to four far copies of such an end. A recorder that restarts
during an outage relays its region's ends once more. Each sender has 10 KB on its way, so a long partition's ends take time to
leave: in that test, 2,500 have left within 15 s.

## The exact conditions of the limit

**A region that is cut off and then loses its disks loses the records of that time.** It takes a reply that completed while no other region and no store answered within 0.75 s, or by its deadline. Such records leave the region once the partition heals. If the store is still away, each sender moves only about 10 KB in each round trip. Usage lists that time among its `holes`. Put a region's recorders on separate, lasting disks. *Why:* It must go on serving, and no byte can leave it.
