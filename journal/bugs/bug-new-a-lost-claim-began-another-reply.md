# A resume whose claim was lost began another reply

**Status:** fixed

**Found by:** seed 33 of the partitions in `test_rival_replies.py`, in a search of 100 new seeds

**How it showed.** On engines that do not repeat themselves, a client that had ten tokens resumed from its first event, across a partition. It was sent other tokens.

**Cause.** There were two. A resume repeated a lost claim only if its client had named some tokens, so this one merely asked. The pod answered that the attempt was not running for the asker. And
the resume took any such answer to mean that it now held all the attempt's tokens, even when it dropped them with the attempt. It so made a reply that had nothing to match.

**Fix.** A resume claims until it has had an answer, and counts a replay only once it holds the replay's tokens.

**Test.** `tests/engine/vllm/test_rival_replies.py::test_a_resume_from_the_first_event_whose_claim_is_lost_begins_no_other_reply`. Both cases fail without the fix.
