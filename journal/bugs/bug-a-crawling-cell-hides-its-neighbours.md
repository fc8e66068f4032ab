# A cell whose only decode pod crawls hides the rest of its region

**Status:** open

**Found by:** the campaign (seeds 250000512 and 250000560, at e35dca9a).

**How it showed.** In one seed, three streams of another region ran out of time beside three sound pods. In the other, an idle fleet started no deferred request for 30 s.

**Cause.** The cell counts as a group by itself, though its only decode pod of that model is a thousand times too slow. Its schedulers judge idleness by that group, and show only that group to other regions.

**Fix.** None has been merged, for lack of time.

**Test.** The two cases of `test_a_cell_whose_only_pod_has_nearly_stopped_does_not_hide_its_neighbours_from` in `tests/scheduler/test_mass_failure.py`. They are expected to fail.
