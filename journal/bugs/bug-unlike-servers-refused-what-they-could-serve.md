# Unlike servers refused or failed what one of them could serve

**Status:** fixed

**Found by:** a model that tested the core

**How it showed.** An idle region refused prompts that only its large servers could hold. A slow server took replies that only a fast one could finish. Idle slow servers refused a long prompt with ten minutes to spare.

**Cause.** Only the decode pool, which has the slowest servers, could take a stream. Late work had 20 s beyond an SLO that is stated in the default profile.

**Fix.** Pods that could never hold a reply, or finish its known length where another could, are avoided. If that is the whole decode pool, any server may take it. Late work gets the time of the quickest pod that could take it. The time of the slowest was tried first, and made a slow decoder prefill what a quick pod could have.

**Test.** `tests/scheduler/test_unlike_pods.py`.

**Cost.** Such a stream slows a prefill server. A reply of unknown length may still start on a server that is too slow for it.
