# A recovery never tried another cell's decode pool

**Status:** fixed

**Found by:** the campaign, at seed 200002674

**How it showed.** A stream timed out on a server that was 1,000 times too slow, beside an idle one of another cell.

**Cause.** Other cells' decode servers were candidates for decoding only, so every plan prefilled on the slow one.

**Fix.** A recovery that has no other plan may prefill on them.

**Test.** `tests/scheduler/test_several_cells.py::test_a_stream_leaves_a_crawling_server_for_the_only_other_which_decodes_in_another_cell`.

**Cost.** None.
