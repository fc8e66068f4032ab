# A first token from abroad waited for two dials

**Status:** fixed

**Found by:** a model's study of the serving path at its limits, on an idle live fleet of two regions, 255 ms apart

**How it showed.** A request that was served abroad had its first token after 790 ms, and was late. With open connections it took 363 ms.

**Cause.** A scheduler dialled each far pod that it had not used for 60 s, and the pod dialled back. No plan allowed for those two round trips. In a large fleet nearly every far request met a new pair.

**Fix.** Both use a [trunk](../trunks.md), which is kept open. The same ten requests now take 357 to 387 ms, and all are good.

**Test.** `test_what_crosses_a_link_does_not_grow_with_its_streams`, in `tests/link/test_trunks.py`, bounds the dials of 400 far requests.

**Cost.** See [the trunk's](../trunks.md#what-it-costs). A region with one scheduler has no trunk to it, so its pods are still dialled.
