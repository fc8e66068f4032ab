# A tenant's new requests cancelled its streams that were about to resume

**Status:** fixed

**Found by:** a model that tested tenancy.

**How it showed.** After an outage of 2 s, 18 of 24 streams got `resume_mismatch`, and were billed.

**Cause.** Beyond eight attempts that a tenant had left running at a scheduler, each new request ended the oldest. That was how hanging up was kept from buying work.

**Fix.** The cap is gone. [Such an attempt counts against its tenant's limits and share](../keeping-the-only-copy.md), which has the cost.

**Test.** `test_new_requests_cancel_no_stream_that_is_about_to_resume` in `tests/engine/vllm/test_resumes_that_fail.py`, and `tests/engine/vllm/test_kept_attempts.py`.
