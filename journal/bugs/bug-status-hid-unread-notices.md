# status did not say when a pod could not read its notices

**Status:** fixed

**Found by:** reading the code

**How it showed.** Only the pod's log said so.

**Cause.** Nothing carried it.

**Fix.** After five failed polls in a row, the pod says so in its report of usage, and `status` asks the schedulers.

**Test.** `tests/providers/test_notices.py`, `tests/controller/test_lost_needs.py` and `tests/dashboard/test_snapshot.py`.

**Cost.** One more field in each report.

**The lengths of notice** were checked against stored copies of the clouds' documents, and no reader needed a change. AWS gives two minutes, or none before hibernation, and a time that is past drains at once. Azure gives at least 30 s for `Preempt`, and 5 to 15 minutes for `Terminate`. A time beyond 20 minutes is believed once it is nearer. Google gives up to 30 s, or 120 s more by an option that its notice does not show, so a pod always assumes 30 s.
