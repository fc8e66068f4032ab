# Calls with a key were final later than promised

**Status:** given up for the first 15 s of a partition, and otherwise fixed

**Found by:** the check of clients' records against the promises.

**How it showed.** Keyed calls took a median of 3.4 s to be final, and others 1.8 s. While two schedulers of a trio were
paused, they took 15 s.

**Cause.** [Our fix for the billed try](bug-later-try-is-billed-and-first-is-waived.md) waited for two marks of every trio,
after a shipment that even a small fleet put off for a second.

**Fix.** Beats say how far each recorder has shipped, so one mark speaks for its trio. A recorder that hears no peer holds up
no call. A recorder with few pages ships every 0.25 s. [The decision](../choosing-the-billed-try.md) has the figures.

**What failed.** At first a recorder that heard no peer overruled two that still marked, and a model that tested the fix had 4 of
80 calls billed under the later try. Its word now counts only once they have missed a mark.

**What is given up.** A region that has just been cut off may have completed an earlier try. Nothing outside it can tell, so either the verdict is late or it may name the wrong try. We wait for 15 s.

Once [a correction could move the bill](../moving-a-calls-bill.md), we tried 2.5 s. Every keyed call was then final in time. But after any longer cut the final answers billed the later try, and they never change. A late answer is the smaller harm, so we went back.

**Test.** `tests/records/test_contests.py`, whose last test is expected to fail, and `test_the_final_answers_bill_the_first_try_if_its_region_was_cut_off_for_14_s` in `tests/records/test_bills.py`.

**Cost.** A trio of a small fleet makes up to four times as many appends. One with 34 pages or more in a shipment, as at full
size, makes as many as before.
