# Two different replies shared one branch

**Status:** fixed

**Found by:** seed 3038 of `tests/engine/vllm/test_rival_replies.py`, once other changes had moved its timing.

**How it showed.** A client that counts its tries had a final answer in doubt, though no record was lost.

**Cause.** A resume made a reply again, and so kept its branch. It was cut off from that attempt before any token, and its next attempt kept the branch too. A later resume had meanwhile claimed the first, so one branch had two replies.

**Fix.** Unless a resume is held to tokens beyond its client's, only its first attempt keeps the branch.

**Test.** `test_a_resume_that_waits_to_hear_of_a_rival_is_not_sent_a_kept_reply_at_the_last`, which runs that seed.

**Cost.** None is known. A resume that is held to other connections' tokens still keeps its branch, or they would drop out of its bill. So the same doubt may be possible there.
