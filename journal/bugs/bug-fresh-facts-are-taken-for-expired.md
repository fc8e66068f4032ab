# New requests were taken for expired

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** After a burst on a small disk and a settler's restart, new replies were never final or billed.

**Cause.** A fact was taken for expired if its request had arrived within a minute after the store's date on the oldest entry
that it kept.

**Fix.** Ids order things, and clocks do not. Each settler notes how late the requests began that it had read of by each
entry (`records/horizons.py`), and the store says which entry it dropped last. Dates are used only for entries that an
earlier release settled.

**Test.** `test_a_request_that_began_after_all_that_was_dropped_is_billed` in `tests/records/test_expiry.py`.

**Cost.** A checkpoint has a few hundred more pairs of numbers, and each is followed by one small write, `settled.N`.
