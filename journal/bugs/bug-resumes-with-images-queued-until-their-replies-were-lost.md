# Resumes with images queued until their replies were lost

**Status:** fixed

**Found by:** a model that tested tenancy.

**How it showed.** After one reset, 25 of 40 streams got `resume_mismatch`.

**Cause.** A resume claimed its attempt only once an engine had rendered its images, one resume at a time.

**Fix.** [A resume has its pod hold the attempt from its headers on](../keeping-the-only-copy.md), whatever it waits for.

**Test.** `test_resumes_with_images_keep_their_replies_while_they_wait_to_be_rendered` in `tests/engine/vllm/test_resumes_that_fail.py`, and `test_a_resume_keeps_its_attempt_from_its_headers_on` in `tests/engine/vllm/test_kept_attempts.py`.

**Cost.** One message a second for each resume that waits. The streams still pause until they are rendered.
