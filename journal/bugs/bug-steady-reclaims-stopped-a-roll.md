# Steady reclaims stopped engines from being rolled

**Status:** fixed

**Found by:** reading the code, and then a model that tested the chart

**How it showed.** After `helm upgrade`, no old engine was replaced while one pod was lost each slot.

**Cause.** Each step waited for two slots in which no pod of the region changed.

**Fix.** A step is also taken once a pod that was ordered since the last step has served, two slots ago, and one such serves now. It must run the same model, and no booted pod may be failing.

**Test.** `tests/providers/test_unsettled_regions.py`.

**Cost.** In a region at its quota, a reclaimed pod's stand-in can let a roll end a pod while another stand-in boots.

**What is left.** A roll still replaces one pod for each boot.
