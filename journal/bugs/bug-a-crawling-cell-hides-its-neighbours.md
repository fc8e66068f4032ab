# A cell whose only decode pod crawls hides the rest of its region

**Status:** fixed

**Found by:** the campaign (seeds 250000512 and 250000560, at e35dca9a).

**How it showed.** In one seed, three streams of another region ran out of time beside three sound pods. In the other, an idle fleet started no deferred request for 30 s.

**Cause.** The cell counts as a group by itself, though its only decode pod of that model is a thousand times too slow. Its schedulers judge idleness by that group, and show only that group to other regions.

**Fix.** A crawling pod does not count as its cell's decode pod when cells are grouped, or as the holder of an adapter, unless every cell's decode pods crawl.
A digest's stamp now covers whether a pod crawls. Other cells read a load only when its stamp changes, and would otherwise derive different groups.

**Test.** The two cases of `test_a_cell_whose_only_pod_has_nearly_stopped_does_not_hide_its_neighbours_from` in `tests/scheduler/test_mass_failure.py`. `test_a_cell_whose_only_decode_pod_crawls_joins_its_neighbour_and_leaves_it_again` in `tests/scheduler/test_several_cells.py` needs no seed.
