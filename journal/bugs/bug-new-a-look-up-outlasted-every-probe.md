# New: With slow DNS, the asyncio client found no scheduler

**Status:** fixed

**Found by:** an independent tester, with real processes and a name server of its own

**How it showed.** With two URLs and look-ups of 1.3 s, every new call raised `APIConnectionError`. Open calls whose scheduler was killed never resumed, though the other was well, and raised at their deadline of 20 s.

**Cause.** Under asyncio the look-up counts towards a probe's timeout of 1 s, so every probe failed.

**Fix.** A probe that connects by name also looks it up apart, with no timeout. If that takes over 0.5 s, and nothing has connected by that name meanwhile, connections go straight to its addresses for 30 s, to each until it fails. The new calls now complete in under 3 s, and the broken ones in 4.7 to 6.1 s.
Doubling a probe's wait, which would cover a long round trip too, was tried and not kept. A search then waits on a frozen scheduler while another comes back: against stand-ins, a call that takes 5 s missed its deadline of 8 s, three times of three.
An address is dropped when any step of a request to it fails: at first only a failed connection did that, and another tester had a client stay with a frozen scheduler.

If every probe times out, the request itself is now sent, as the stock SDK would send it, and leaves as soon as another scheduler answers a probe. That covers a long round trip, and lengthens no search. An address that accepts and is then silent is no longer dropped, but goes last, while the name is looked up again.

**Test.** `tests/api/test_client_names.py`, and the long round trip in `tests/api/test_no_worse_than_stock.py`.

**Cost.** One more look-up for each probe that connects by name. After a slow one, a change of address can go unseen for 30 s. If no machine answers at all, a call raises after 15 s, and not after one round of probes.
