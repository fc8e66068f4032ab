# New: After a crash, a resume with a call key waited until its deadline

**Status:** partly fixed

**Found by:** an independent tester of the fixes to resumes and final records

**How it showed.** On real vLLM, one scheduler was killed and was soon back. A client that followed the API's advice on `X-Call-Key` got `resume_timed_out`. The
shipped client, which sends `X-Is-Latest`, completed.

**Cause.** Since [an earlier fix](bug-new-resume-from-an-earlier-event.md), such a resume must hear all that every scheduler wrote, which one that crashed cannot
say. That fix stays, since the bug before it sent wrong tokens.

**Fix.** A call that is sent again has had no event, so it counts as `X-Is-Latest`. At first so did a try that arrived after a later one had been accepted, whose
client was reading that. In a partition it could begin another reply, which was then billed. So a call's key now says which try was accepted.

**Test.** `test_a_call_that_is_sent_again_is_sure_that_it_has_had_no_event`, in `tests/engine/vllm/test_resumes.py`. The one after it is expected to fail.
`test_a_try_that_arrives_after_the_one_that_its_client_reads_begins_no_rival` is in `test_rival_replies.py` there.

**Cost.** None.

**Since closed.** [Resolving a resume from its records](../resolving-a-resume.md) replaced this mechanism, and removed what was left of the bug.
