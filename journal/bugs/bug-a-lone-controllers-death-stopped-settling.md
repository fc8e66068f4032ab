# Settling stopped for a minute when a region's only controller died

**Status:** fixed

**Found by:** a model that tested live clusters.

**How it showed.** In a fleet of one region with `controllers = 1`, no request became final for 50 s, and the dead node stayed listed. A fleet of three regions stood still too, while all its gates and controllers were dead.

**Cause.** Only controllers and gates drop silent members, so the dead one kept its partitions until a scheduler stood in.

**Fix.** Each region's first scheduler drops silent members too. At first that held only in a fleet of one region.

**Test.** `tests/runtime/test_lone_controller.py`.

**Cost.** That scheduler hears every heartbeat, as all do in a fleet of one region with no controller. With 540 schedulers that is about 300 a second.
