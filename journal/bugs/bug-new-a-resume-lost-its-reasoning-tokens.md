# New: A resume from the last event lost its count of reasoning tokens

**Status:** fixed

**Found by:** an independent tester of the clients, on a real vLLM with a reasoning parser

**How it showed.** A connection broke between a reply's last event and its usage. The resume's usage had no `completion_tokens_details`, in 5 of 5 aimed runs. The text, the totals and the record were right.

**Cause.** The count comes with the last delta, and a resume from the last event is sent no deltas.

**Fix.** The last event's id carries it, as it does [`stop_reason`](bug-w21-resume-loses-stop-reason.md).

**Test.** `tests/engine/vllm/test_passthrough.py::test_a_resume_from_the_last_event_is_told_the_reasoning_tokens_again`.

**Cost.** A byte or two in each id of a passthrough reply.
