# Settling stopped for a minute when a region's only controller died

**Status:** fixed

**Found by:** a model that tested live clusters.

**How it showed.** In a fleet of one region with `controllers = 1`, no request became final for 50 s, and the dead node stayed listed.

**Cause.** Only controllers and gates drop silent members, so the dead one kept its partitions until a scheduler stood in.

**Fix.** In such a fleet the first scheduler drops silent members too.

**Test.** `tests/runtime/test_lone_controller.py`.

**Cost.** That scheduler hears every heartbeat, as all do in a fleet with no controller.
