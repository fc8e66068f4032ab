# New: A record said `ship` for a prompt that was computed again

**Status:** fixed

**Found by:** an independent tester of the clients and connectors, by reading

**How it showed.** When a hand-off was too old or could not be fetched, the request's record still said `ship`, with every token moved. For an unstreamed passthrough on an engine with no prefix cache, which never fetches, `cached_tokens` was also the prefill engine's hit.

**Cause.** Only the pod knew that it had gone without.

**Fix.** The pod says so, with the new message `Recomputed`. The plan then has the decode pod as its prefill pod and nothing moved, and its transport follows from that engine's own hit.

**Test.** `tests/engine/vllm/test_leases.py::test_a_record_says_whether_a_hand_off_was_used`.

**Cost.** One more record for such a request. The `200`'s header and the count of transports, which come earlier, still show what was planned.
