# New: On two servers, one tenant's flood got another's short prompts refused

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** With no fault, six cold prompts of 12,000 tokens a second got 5 to 9% of a light tenant's requests refused.

**Cause.** Both servers always had a long prefill queued. The planner takes a part of any queue to be in the way, so it found no plan that was on time and
asked neither, though a pod would have run the short prompt between two chunks.

**Fix.** While another tenant asks for most of the fleet, a short prompt that has no plan is offered to pods that could be on time at best. They decide, as always.

**Test.** `tests/scheduler/test_other_tenants.py`, its last test. The tester's script had 80 of 80 good, where it had had 73 to 76.

**Cost.** A second plan and a few more offers for such a prompt.
