# kubectl drain took a pool's last engine

**Status:** fixed

**Found by:** a model that tested the chart

**How it showed.** With no spare GPU, both engines of a pool were evicted, and requests got `503`.

**Cause.** The budget fell after two quiet slots, but a sold-out pool orders nothing for four.

**Fix.** The budget follows the most pods that the region had or ordered in the last seven slots. A controller that still wants the lost pod orders it again within those. The same rule lowers the budget in a region that is never still.

**Test.** `tests/providers/test_unsettled_regions.py`.

**Cost.** After a region shrinks, a drain waits 105 s, and not 30 s.
