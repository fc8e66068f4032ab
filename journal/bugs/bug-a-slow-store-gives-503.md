# A look-up got `503` though the store was sound

**Status:** given up for a store that answers no read in time, and otherwise fixed

**Found by:** the check of clients' records against the promises.

**How it showed.** Two look-ups at an overloaded scheduler got `503`. With a whole cluster on three saturated cores, about one
in a hundred did, and answers were final up to 10 s late.

**Cause.** A look-up makes several reads, and gave up when one of them timed out.

**Fix.** It tries up to three times while the store answers any read of that scheduler.

**What is given up.** A store that answers nothing for 6 s looks like one that is away. A look-up could wait for good, but an
answer without the store could contradict a final one.

**Test.** The last two tests in `tests/records/test_lookups.py`, of which the second is expected to fail.

## The exact conditions of the limit

**If the store or a scheduler is starved of CPU, a look-up can get `503`, and answers become final late.** Ask again, and give the store cores of its own. *Why:* A process that is not run answers nothing.
