# Requests after a restore onto a small disk were not billed

**Status:** fixed

**Found by:** a model that tested restores on a live cluster.

**How it showed.** None of 20 replies in the new store's first minute became final.

**Cause.** A fact was taken for expired if its request had arrived within a minute after the store's date on the oldest entry
that it kept.

**Fix.** See [the same fault after a burst](bug-fresh-facts-are-taken-for-expired.md).

**Test.** `test_a_request_that_began_after_all_that_was_dropped_is_billed` in `tests/records/test_expiry.py`.
