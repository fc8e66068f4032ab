# A pod that had restarted passed for one that had stopped the attempt

**Status:** fixed

**Found by:** the campaign through the API. A model then saw it in over half of 40 live streams.

**How it showed.** Clients that resumed just after their pod's agent had restarted got `resume_mismatch`.

**Cause.** A resume may branch after a fault, but not if a working pod has stopped its attempt. The scheduler told those apart by its list of members, which hears of a restart later than the pod answers.

**Fix.** A `Replay` carries the pod's incarnation. The list of members decides only for a pod of 0.4.0.

**Test.** `test_a_latest_resume_goes_on_at_a_restarted_pod_that_its_scheduler_takes_for_the_old_one` in `tests/api/test_resumes_after_restarts.py`.

**Cost.** One more field in a `Replay`. On real engines, schedulers keep hung-up replies for a minute, within 32 MiB, and a latest resume with no usable text sends one question to each witness.

**That alone changed nothing live:** 22 of 40 streams still failed. Each had sent back a text that did not tokenise as it was made, so nobody knew its tokens. The scheduler that a client leaves now keeps them on real engines too, and the resume takes those that match its event's digest. `test_the_scheduler_that_a_client_left_has_its_tokens_if_its_pod_is_gone` shows that. Then 4 of 120 streams failed.

**What is left.** Replies that are passed through still fail, since no engine without the plugin can continue them. 2.5% of that load's random prompts end inside a character, and so are passed through. In a later run of 120 streams, the 118 plain ones completed, and the two that were passed through failed. To make their text at the scheduler would mean copying a quirk of vLLM, which repeats such a prompt.
