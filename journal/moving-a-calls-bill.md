# Moving a call's bill

**The problem.** A call's bill belongs to its first try to complete, or else to its longest. But a final answer never changes, and no verdict can wait for a try that has not begun. The campaign through the API showed that with seed 300000021: a longer try began after the first was final, and both were billed. A region that was cut off gave the same choice. We wait 15 s for it, and after that billed the wrong try for good.

| Option | Why not |
|---|---|
| Excuse the second bill in the checker | We did that for an hour. It is still two bills |
| Always bill the better try, and correct the other | A program that reads only rows, as those written for 0.4.0 do, would get two bills after a partition where it had one |
| Remember the page of every billed call, and read the verdict back | It doubles the 32 MB of calls in each partition, and fails once the archive has dropped that page |
| One key of the table for each such call | A partition of the network would write thousands of keys a second, and none is ever deleted |
| Delete the contests, and correct every wrong order | Two tries in a row are shipped out of order with no fault, so final answers would often name the wrong one |
| **Remember the bills that may yet be outdone, and move one by corrections** | Chosen |

A settler keeps the id and the usage of each such *carrier*: a billed unfinished try, or a completed one that is in doubt, has a rival pending, or arrived while a trio was silent. The comparison is made as verdicts are read back, so it also mends what a restart or a rival settler has decided wrongly, in whichever order their verdicts came.

Of two completed tries, the one that is heard of later is waived, and a pair of corrections moves the bill. A try that outdoes an unfinished one is billed in the rows, and one correction takes the other off. So a program that ignores corrections gets what 0.4.0 gave it.

**What we got wrong.** A model that tested the first version found four faults in it.

| Fault | Fix |
|---|---|
| A longer unfinished try was waived too, so the rows alone billed 2 tokens for 151, as did any export of 0.4.0 | It is billed in the rows |
| A correction was listed with its own request's hour, which the customer may have closed | A move is listed with the later try's hour |
| A correction left its try among the unknown hits and the doubts | It has those columns too |
| Each correction was a key, so 107,520 took two minutes to export, and the listing was cut at 100,000 | A tenant's hour has 32 keys at most |

The campaign's check had also stopped asking that the rows have the longest try. It asks that again.

**Cost.** While a trio is silent, each keyed completion takes about 110 more bytes of the table, in a ring of 131,072 for each partition. That is 24 s of 22,000 requests/s, or three hours of 50. A try that comes later than that leaves the bill under the other try's id. Each correction is kept for good, so it takes at least 1,000 tokens of credit.

**A second reading** found three more faults, and a roll of live nodes one.

| Fault | Fix |
|---|---|
| A withdrawal and a move were stored by the hours that list them, so a request with both could be refunded twice | A correction is stored by its request alone. It has a number, and says what the bill now is, so any two settlers' add up to one |
| A withdrawal left its call with no bill | A carrier with no receipt also keeps the second-best try, which then takes the bill |
| At 1.3 million in a tenant's hour, each of the 32 values would pass the store's 8 MiB, and stop the partition's totals | Keys form a tree, with 2,048 corrections in each. It branches by time of arrival, since a hash would have every save rewrite every key |
| Release 0.4.0 drops the carriers from its checkpoint, so 32 calls had 33 bills after a roll back and forth | The ring's position is also in a key of its own. A settler that follows one of 0.4.0 reads the verdicts that it missed, up to 20,000 entries back |

Our first draft applied a withdrawal as soon as a settler had looked its verdict up. Two settlers then applied it at different places in the log, and moved the bill to different tries: 4 of 300 random orders ended with two bills. The settler now appends what it found, and applies that when it reads it back, as it does a verdict. None of 1,000 orders then did.

A run on many machines showed one more. At 6,250 requests/s in a partition, more than 10,000 claims were always contested, so every call got a carrier: 0.7 MB/s of writes, and a memory of 21 s. But such a call's verdict still waits until every trio has shipped, so any earlier rival is known by then. Now only a call with a rival gets one.

**What is left.** While 0.4.0 serves an export, that has no corrections. What it settled before its last 20,000 entries keeps the bills that it gave. To read further back would hold up the new settler's start: at full load those entries are 20 s of the log.

**A seed that the checker misread.** In seed 300500566 a try's first connection completed 40 tokens in a cut-off region, after its client had resumed elsewhere as latest with one. That ending was never written, and the last resume failed. So the try was unfinished, and the call's other try, with 37 tokens, was rightly billed. But its status was `unknown` for another reason, and the checker took any such timeline with a completion and a failure for a disputed completion. It now holds a waived try whose ending nobody was sent to the rule of the longest.

**Tests.** `test_a_call_ends_with_the_bill_of_its_best_try_in_whatever_order_they_are_heard_of` in `tests/records/test_bills.py`. `tests/records/test_corrections.py` has their storage. The campaign adds the corrections, and requires one bill, for the right try.
