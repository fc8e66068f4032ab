# A scheduler that stops just after losing its trio drops its last ends

**Status:** fixed. Every late batch now goes to the log while no trio is in reach. What follows was written before that.

**Found by:** an independent tester

**How it showed.** Live, a second scheduler was started under the name of one that served 25 requests/s. Two replies that their clients received whole had no end on record.

**Cause.** `Writer._on_late` appends a batch to the log only if it is the one that finds the trio gone. The others wait 2 s to be sent again, and a stop waits 1 s.

**A fix that was tried.** Appending every late batch while there is no trio makes the test pass. No other test was run with it.

**Test.** `tests/api/test_last_facts.py` is expected to fail.

**What failed.** The first fix sent every late batch to the log, also one that had gone there already. That doubled the appends of a scheduler with no trio, so each batch now goes once.
The extra appends also moved the seeded runs of `test_after_partitions_our_clients_records_are_all_final_and_true`, and seeds 2 and 11 then failed. The narrower fix hides what those runs showed, so it stands here:

- In seed 11 a reply that was accepted late had the right usage, and was not yet final at the test's last look-up.
- In seed 2 a client that counts its tries received 80 tokens. A connection that it had left completed with 72, and the record had that length, with `usage_in_doubt`. So
  [a record with a rival's usage](bug-new-two-completions-of-one-reply.md) can befall the shipped client too, after a partition. It is flagged, and was not traced.
