# O17: A scheduler hung at the 16,384th pod

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** That pod's first report never returned.

**Cause.** The prefix index has 16,383 numbers for pods, and the search for a free one had no way out.

**Fix.** Each further 16,383 pods get another table (`scheduler/state/prefix_index.py`). The first fix only stopped the hang, and left
those pods out of the index: 53% of 35,000. Wider numbers were rejected, since they would shorten every fingerprint or double every
table, in small fleets too. A departed pod's keys are now swept out before its number is reused. They used to stay for ever, so churn
filled the table, and a number's next owner inherited them.

**Tests.** `tests/scheduler/test_large_regions.py`: `test_the_caches_of_35000_pods_are_all_followed`, and the one on long churn.

**Cost.** Each further table takes as much memory as the first, and one more look-up for each plan.
