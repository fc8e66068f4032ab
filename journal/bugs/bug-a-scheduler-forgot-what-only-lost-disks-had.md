# A scheduler forgot what only lost disks had

**Status:** fixed, for a scheduler's last 50,000 facts

**Found by:** a model that tried the limits of the manual on live clusters.

**How it showed.** With the store and one recorder away, the other two saved ten replies and then lost their disks. Nine were never billed, though their scheduler lived.

**Cause.** A writer forgot a fact once two recorders had it.

**Fix.** It keeps the fact until that trio's marks vouch for its time (`records/unshipped.py`). If they pass over that time, it appends the fact to the log.
Schedulers read the marks already, so this needs no message. Receipts from recorders would have cost one for each batch, and a lost one would have shipped a batch twice.

**Test.** `test_a_scheduler_ships_what_was_saved_only_on_disks_that_were_lost` in `tests/records/test_facts_on_their_way.py`.

**Cost.** A scheduler holds about six seconds of its facts, and about 25 MB at most while the store is away. After a gap that a recorder later fills, some facts are in the log twice.
