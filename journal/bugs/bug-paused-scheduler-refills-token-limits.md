# A paused or lost aggregator refilled token buckets

**Status:** fixed

**Found by:** a model that tested the operator's commands, and a model that followed up leads from reading

**How it showed.** One scheduler admitted 12,700 tokens where 7,469 were allowed, after its aggregator woke. After a kill it was about 11,000 for 7,000.

**Cause.** A scheduler took any aggregator's levels, whether or not that one had its reports.

**Fix.** Rule 4. Reports are numbered, and an aggregator says up to which it has them all. Until then both keep the higher level. Always keeping the higher would have hidden prompts that are given back, and sending reports again would count them twice at an aggregator that wakes.

**Test.** `tests/scheduler/test_usage_exchange.py::test_a_scheduler_never_forgets_what_it_admitted_and_the_others_learn_of_it`.

**Cost.** Three new fields. What several schedulers spend in the 3 s of such a fault counts as the largest part, and not the sum.
