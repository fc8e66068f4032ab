# A look-up watched for its verdict too late

**Found by:** a measurement with store nodes in far regions, where 23 of 72 final answers took over 3 s.

**Cause.** A look-up read the verdicts, built a view, and only then watched for the verdict. With a read of 0.9 s and a view of 2 s, a verdict that came after 1 s was shown after 4 s.

**Fix.** Once a view has taken 0.4 s, the look-up watches for the verdict beside it.

**Test.** `tests/records/test_far_lookups.py`, in virtual time. It has not been measured live again. [An earlier try](../what-the-store-spends.md) showed no gain on starved cores, where the verdict itself was late.

**Cost.** A page with a slow look-up is read from the nearest replica five times a second, for at most 6.5 s.
