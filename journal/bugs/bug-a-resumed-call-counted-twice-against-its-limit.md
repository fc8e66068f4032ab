# A resumed unstreamed call counted twice against its tenant's tokens a minute

**Status:** fixed

**Found by:** a model that tested tenancy.

**How it showed.** A call of 401 tokens emptied a bucket of 600 after one reset. Its bill was right.

**Cause.** Such a reply is charged as it is made, and its resume began again from position 0.

**Fix.** A resume is not charged for the tokens that its pod replays, at any scheduler. The connection that it left is charged for all that were made for it, including those after it closed.

**Test.** The two tests of tokens in `tests/engine/vllm/test_kept_attempts.py`.

**What is left.** If its pod is lost too, the tokens that are made again count again.
