# A fact that came after its time was dropped was not billed

**Status:** given up between close neighbours, and otherwise fixed

**Found by:** reading.

**How it showed.** A region that stayed cut off for longer than the archive keeps records had requests that were never billed.

**Cause.** Such a fact looked like a repeat of one whose verdict was dropped, since one horizon stood for all schedulers.

**Fix.** Ids order things. A page's number names the scheduler that accepted its requests, so a settler now notes how late
each scheduler's requests began, and where that stood at the end of each long silence. A request that began later has had no
verdict, whatever was dropped.

**The second fix.** A fact can still come after later requests of its own scheduler were shipped, settled and dropped, since
fresh facts do not wait for a backlog. We had thought that only a list of every settled id could tell it from a repeat. But its
time can: a settler keeps each scheduler's eight longest *lulls*, in which no request is known to have begun, and a
backlog is one long lull that shrinks as it arrives. Numbering each scheduler's requests would be exact, but would change the ids.

A random test of drops, restarts and carried pages broke three drafts:

- A request ends the lull that let it in, so it expired when its page was loaded again. An open page now keeps a copy of that lull, with the
  entry up to which it held. That also mends an older loss, of a late request that reopened a page whose first entries were gone.
- Such a copy is of no use once the page has been carried, so a later request takes a new one.
- Taking an entry's requests as one span wiped out the lulls between them. Each now counts by itself.

**The third fix.** Settlers now keep a trace of each verdict while a trio is silent, which is exact. Retiring the trio ended that, though it might only be cut off. They now go on until it is said to have stopped. Nobody may ever say so, and traces take 17 GB a day at 25,000 requests/s. So they end after 16 times as long as the archive keeps records, when they fill an eighth of it. The test is in `tests/records/test_open_losses.py`.

**What is given up.** After that, a request in a gap of under 250 ms, or in a ninth lull, is still not billed. The lesser bill is chosen, and
`RecordsCameTooLate` fires. A settler of 0.3.1 forgets the lulls, which also only bills less.

**Test.** `tests/records/test_expiry.py`, for backlogs in any order.

**Cost.** A checkpoint has up to 24 more numbers for each scheduler.

## The exact conditions of the limit

**A request is not billed if its records arrive after the archive has dropped those of its neighbours.** Those are requests that began at its scheduler just before and after it, within a quarter second, or around a gap that is not among that scheduler's eight longest. It takes a cut, in the middle of a backlog, that lasts longer than the archive keeps records. `RecordsCameTooLate` fires. *Why:* Only a list of every id, kept for good, could tell it from a repeat.
