# New: `drain` took the last node that streams could use

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** With the other scheduler cut off from every pod, `drain` took the sound one, and 10 of 10 streams failed. While a region was
being added, it took the old region's only decode pod, whose scheduler did not know the new region yet, and 9 of 24 missed their deadline.

**Cause.** Any scheduler that answered counted as an heir, and so did any pod that its own region's scheduler heard.

**Fix.** `drain` asks each scheduler which pods it hears. A scheduler is an heir only if it hears a decode pod, unless the one that is drained hears none either.
A pod goes only if each scheduler that hears it also hears another that stays. The steps for adding a region now put schedulers before pods.

**Test.** `test_a_node_is_drained_only_if_its_streams_could_use_another`, in `tests/dashboard/test_drain_checks.py`.

**Cost.** One more question to every scheduler for each `drain` without `--force`.
