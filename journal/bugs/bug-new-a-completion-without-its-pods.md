# New: A completed request's final outcome named no pods

**Status:** fixed

**Found by:** a developer, with the live audit

**How it showed.** In a live audit, a scheduler was wiped during a partition, just after its neighbour had been killed. Two replies that it
had completed became final with `null` for their pods, transport and reason.

**Cause.** The completion survived as a copy at a peer, and the acceptance did not. Only the ending of a stream that had moved or been resumed
carried its plan's outline.

**Fix.** Every completion carries it. The full `plan` is still `null` then, as the API says.

**Test.** `tests/api/test_lost_acceptance.py`. The review has no script for it.

**Cost.** Each completed request takes about 100 bytes more in the store, so a full store holds somewhat fewer outcomes.
