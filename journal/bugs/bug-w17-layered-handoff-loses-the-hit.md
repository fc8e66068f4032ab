# W17: A handoff by layer lost the corrected cache hit

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A prefill server found its prefix evicted, and computed it again. With `stream`, the usage and the record kept the quoted
hit.

**Cause.** The correction was sent when the prefill ended. The last layer had left just before, and the decode pod had stopped listening.

**Fix.** The hit is known once the last chunk has begun, so the correction now goes with that chunk's layers.

**Test.** `tests/pod/test_corrected_hits.py::test_a_handoff_by_layer_is_preceded_by_the_true_hit`. `layered_handoff_loses_the_cache_hit`
exits with 0.

**Cost.** None known.
