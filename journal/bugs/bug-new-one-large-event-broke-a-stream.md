# New: One event with over 2 MiB of logprobs broke a stream

**Status:** fixed

**Found by:** an independent tester of the clients and connectors, by reading

**How it showed.** An engine put a thousand tokens and their logprobs in one event, as vLLM may for a pod that has been frozen. The pod failed the attempt.

**Cause.** The pod read lines of up to 2 MiB, and would have relayed each as one message, which a link may not carry.

**Fix.** A line may be as long as a reply. An event of over 32 KiB is cut into pieces of about that size, each with its tokens and their logprobs, and the last with the text.

**Test.** `tests/engine/vllm/test_passthrough.py::test_one_event_with_megabytes_of_logprobs_is_relayed_in_pieces`.

**Cost.** The text of such an event comes with its last piece.
