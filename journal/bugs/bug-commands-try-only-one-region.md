# `usage` and `explain` tried only one region

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** Both failed while the first region was cut off.

**Cause.** They asked the first three schedulers by name.

**Fix.** Rule 6. They ask up to three of each region, with the regions in turn.

**Test.** `tests/dashboard/test_look_ups.py::test_every_region_is_asked_however_many_schedulers_the_first_has`.

**Cost.** They take longer to fail if no region can answer.
