# A full fleet retired and started the same machine again and again

**Status:** fixed

**Found by:** the campaign of needs, once it checked who waits

**How it showed.** On seed 117 a machine was started every 9 s. On seed 372 it was every 55 s, and a bound model never had its turn. On seed 609 a failing pool held the last place. Two models that needed the only large pod took no turns.

**Cause.** The dealer freed a place for one need, and the provisioner rented it for the other. It ranked first pods above floors, and judged room over the whole fleet.

**Fix.** Where any set of pools is short, needs that are in turn are rented for first, and needs that only failed pools can serve come last. A need that has lacked a pod for five minutes takes one from needs that have had it as long, down to their `min_pods`.

**Test.** `tests/lab/fuzz/test_needs_campaign.py`, and `tests/controller/test_large_pods.py`.

**Cost.** Each turn on a large pod costs a change of model, which is about two minutes in seven.
