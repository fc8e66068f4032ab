# New: One damaged disk wrote its garbage into the healthy store

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** One store node had a bad bit in an old file, and so copied the others. It also had one or two in a
Raft log. Fifteen final `completed` answers then became `500` or `unknown`, at every node. In another run a scheduler
that never existed was unaccounted for, so every hang-up was `unknown`.

**Cause.** The node gave back what it had set aside without verifying any checksum, and a spoiled date or key makes a
record look like one that the store has lost. The reader of a page then noted how far it had read before it decompressed
the batch, so one bad message hid the good ones. Likewise unverified were the terms by which a log ranks, and the
configuration from which a lost stream is made again. One garbled watermark or member stopped the readers of them all.

**Fix.** `disk.records_of` gives only records that match their checksums, and whose headers end where they should, which
NATS's checksum does not cover. For a rank it stops at a file's first bad record, as NATS does. For giving back it finds
the next good one. A lost stream whose configuration is spoiled is kept until a start at which the store has the stream.
A garbled message of a page is asked of the leader. If that copy is garbled too, it is passed over, and the page counts
as one that may have lost records. A garbled watermark vouches for nothing, and a garbled member is passed over.

**Test.** `test_no_bad_bit_is_given_back_or_hides_the_records_after_it` and the three after it, in
`tests/cluster/store/test_replicas.py`, and those of garbled messages in `tests/api/test_unreadable_messages.py`.
`test_all_that_the_server_wrote_counts_as_intact` checks the checksums against the installed server.

**Cost.** Each reading of a Raft log hashes it: about 3 ms a megabyte, and far more without the native modules.
