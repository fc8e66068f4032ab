# A resume from an earlier event can be sent other tokens than the first time

**Status:** open

**How it showed.** By reading, and then on the fake engine. A client has 30 tokens, its pod is lost, and it resumes from
the event at token 10. An engine that does not repeat itself matches those 10, and differs before the 30th.

**Cause.** An event id covers only the tokens up to its own event. Only the lost pod, and the first scheduler for as
long as its connection lasted, knew of the later ones. A client that resumes from its last event, as ours does, is not
affected.

**Fix.** None yet. Refusing every resume whose pod is gone would also end those on engines that do repeat themselves.
The best lead is to put the position and digest of what was sent in the record of a connection's end, and have a resume
meet that too. It would not cover a scheduler that dies.

**Test.**
`tests/engine/vllm/test_resumes.py::test_a_resume_from_an_earlier_event_sends_no_other_tokens_than_were_sent_before` is
expected to fail.

**Cost.** None.

**Known issue.** On a real engine that does not repeat itself, always resume from the last event that you received: once
the pod is gone, a resume from an earlier one may send other tokens after it.
