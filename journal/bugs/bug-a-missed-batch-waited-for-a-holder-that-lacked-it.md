# A missed batch waited for a holder that lacked it

**Status:** fixed

**Found by:** a model that read the couriers' code.

**How it showed.** In virtual time, a recorder missed one second of batches under a load that its trio could not keep up with. The other two kept
those batches for as long as the load lasted. Their marks stood still, so no unfinished request got a verdict.

**Cause.** Each receipt that said "I am behind" put off the stand-ins for every batch, with no limit.

**Fix.** The receipt also gives the age of the oldest batch that its sender has left. A holder that is 7 s beyond a batch no longer excuses it.
A limit on the wait was the other option, but a backlog of any longer age would then have been shipped three times.

**Test.** `test_a_batch_that_its_first_holder_missed_is_shipped_while_that_holder_stays_behind` in `tests/records/test_shipping.py`.

**Cost.** Nine bytes in a receipt. A holder that is shipping an earlier run's files gives no age, and excuses all until it has finished them.
