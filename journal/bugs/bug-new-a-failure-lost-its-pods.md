# New: Without the store, a failure that was already final named no pods

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** A request that could not be resumed was final as `failed`. Its scheduler was then killed while a store node was frozen. A look-up at another gave the same status and usage,
not final, with `null` for the pods and the transport. That was 1 of 710 checks.

**Cause.** Only the ending was in reach, and not the acceptance. A completion carries the outline of its plan for that case, but a failure or a hang-up did so only after a move.

**Fix.** Every ending carries it. The answer is still not called final, since only the store can show that.

**Test.** `test_without_the_store_a_failure_names_its_pods_though_its_acceptance_is_forgotten`, in `tests/api/test_request_log.py`.

**Cost.** The record of a failure or a hang-up is as long as that of a completion: about 100 bytes more.
