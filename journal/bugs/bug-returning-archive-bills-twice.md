# An archive that returned had requests billed twice

**Status:** fixed

**Found by:** a model that tested the store on a live cluster.

**How it showed.** A store node was away while its peers dropped records. It returned, a recorder shipped a file of that time
again, and 40 requests were billed as 60.

**Cause.** The drop was dated by the archive's oldest file, which lay before the dropped range.

**Fix.** Expiry now goes by [the last entry that was dropped](bug-fresh-facts-are-taken-for-expired.md).

**Test.** `test_drops_restarts_and_repeated_facts_change_no_bill` in `tests/records/test_expiry.py` covers repeated facts,
though not a drop in the middle of a log.
