# A rollback forgets carried requests

**Status:** closed, since a cluster no longer rolls back to that release. Its tests are gone

**Found by:** a model that tested carrying beside the earlier release. Another, which tested the operator's procedures, found
the double bills.

**How it showed.** A full archive had dropped the originals of carried facts, and the settler went back to 4dbbd817. Those
requests were never billed, though resumes completed them.

**Cause.** That release takes a fact for expired if its request arrived before a time in the checkpoint, and carrying raises
that time.

**What failed.** We lowered that time for the earlier release, in e4f938ee. A recorder's old disk could then have a dropped
request billed again, so we next carried the verdicts from around an absent recorder's last mark. But a roll back and forth
under load, with full archives and no old disk, billed 243,843 requests for 242,535. Its log was not kept. We then had the
real settlers of both releases take turns on a log in memory, where an archive could drop a page between the read of its facts
and that of its verdicts. With the lowered time, its settled requests then look pending.

| Of 100 runs with such reads | Billed too much | Left waiting requests unbilled |
|---|--:|--:|
| Either release alone | 0 | 0 |
| Both, with the lowered time | 12 to 31 | 0 |
| Both, without it | 1 | 100 |

We undid both fixes, since a bill that is too high is the worse fault. The real settlers of both releases later showed a
double bill that is left. The earlier release forgets the time if it loads the page just before the drop, and either release then
bills a repeated fact again. To store the time in `whole_since_ms` too might prevent that, but would leave unbilled the waiting
requests of pages that are never dropped. That was not built, so this part is **open**. The last test in `tests/records/test_expiry.py`
shows it.

**Why it is given up.** That release admits facts by one time for each page, and knows a settled request only by its verdict.
To carry every verdict would keep 200 of each request's 530 bytes for as long as a trio is silent, so the archive would fill
and the store refuse all records.

**Test.** `test_a_rollback_bills_no_dropped_request_of_a_carried_page_again` in `tests/records/test_expiry.py`. The test after
it is expected to fail.
