# A test took a `503` for a wrong outcome as the store returned

**Symptom.** `test_streams_outlast_their_schedulers_and_the_store_and_stay_private` failed once in CI: some look-ups had no status.

**Cause.** CI did not print the answer. We reproduced the symptom in 1 run of 51, on overloaded cores. The store had returned, recorders had shipped the facts and
dropped them, and the scheduler's read of the store then failed. It answered `503 ledger_unavailable`, which was true: nothing else had the facts.

**Fix.** The test was wrong, since no system can answer without the only holder of its records. It now asks again after that one error, and only once the store may have
returned. While the store is down, every look-up must still succeed. Retrying inside the scheduler was rejected, since it multiplies the load on recorders during an outage.
