# A call had several bills

**Status:** fixed

**Found by:** a model that tested billing.

| How it showed | Cause | Fix |
|---|---|---|
| A `200` was lost, the user stopped the second try, and the prompt was billed twice | A try was waived only if another completed | Of unfinished tries, the one with most tokens is billed |
| A try with no receipt and the next were both billed, when a settler died between them | The first try's claim was only in that settler's memory | The settler appends the claim, and decides once it has read it back |
| One job ran 135 times under one key. Then 5 of 24 other calls were billed twice, and 6 of 24 that got `504` were billed | All drew on one credit | A missed deadline is free, and each call's first eight repeats may overdraw the credit |
| By arithmetic: an abandoned try can wait for longer than its call is remembered | Only its verdict looked the call up | It is noted as a repeat when the call is claimed |

The second fix also removes a scan of all such claims for each keyed receipt, which took 50 µs with 5,000 of them.

**What failed.** Two settlers could rank unfinished tries differently, and one campaign seed in about 900 billed both. The try with most tokens now waits for the verdicts of earlier ones.

**What we rejected.** A claim in the checkpoint can still be saved after its verdict was sent. An allowance for each call with no common cap would sell several samples for the price of one, without limit.

**Test.** `tests/records/test_bills.py`. Both campaigns now check that a call with no completion has one bill.

**Cost.** A completion with a call key and no receipt is final one round later. A tenant can overdraw its credit by 16,777,216 tokens in each partition. Free deadlines [caused another bug](bug-short-deadlines-bought-free-prefill.md).

A try that begins after an unfinished one's verdict was [still billed too](../moving-a-calls-bill.md).
