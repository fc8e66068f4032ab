# A new region was retired with no hole

**Found by** a model that tested the fixes to usage. The automatic retirement of stopped trios caused it.

**How it showed.** A region was added, and was stopped in order before the older schedulers had restarted. It started again while it was cut off, and served. `counted_through` passed its replies, which were in no row and no hole.

**Cause.** A scheduler took any stopped trio that its fleet file lacked for one that had been removed, though its file could as well be older than the trio. It also vouched that the nodes would not run again.

**Fix.** A scheduler retires only a trio whose last runs began before it read its fleet file. If that file lacks the trio's whole region, the retirement leaves a hole, as the operator's does without `--stopped`.

**Tests.** `test_schedulers_with_an_older_fleet_file_do_not_retire_a_new_trio_that_is_stopped` and the next, in `tests/records/test_departures.py`.

**Cost.** A region that is removed without `--remove` leaves a hole for a week, or until `--stopped`.

**What it leaves.** A trio that was dropped from a region that remains is taken to have stopped. If it starts again cut off, beside a scheduler that also has the old fleet file, what it saves is in no hole until it ships.
