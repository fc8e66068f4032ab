# The place that a model gave up for another's turn was rented for it again

**Status:** fixed. No release had it.

**Found by:** a model that tested [the table of needs](../needs-as-constraints.md) on real processes, with `--commands`.

**How it showed.** With room for two pods and three rare models, seven machines were rented and thrown away in 180 s, and the third model got `503`.

**Cause.** At a full quota a turn only retires a pod, and a later slot orders its successor. That slot rented for the first need that lacked a pod, in the fleet file's order. The campaign of needs missed it, since its provider changes models in place.

**Fix.** If fewer pods can be ordered than needs lack, they are rented in the order of the dealer's claims to a turn. Live, the third model was served after 7.5 s, with one retirement (one run).

**What failed.** A first test passed on the old code, since its regions had room to order a successor at once.

**Cost.** One sort of the needs in a slot that is short of room.

**Test:** `tests/controller/test_turns_by_renting.py`.
