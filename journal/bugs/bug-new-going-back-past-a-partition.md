# New: A client that went back to an event before a partition was sent the reply that it had left

**Status:** partly fixed

**Found by:** a developer, with the seeded test of [rival replies](bug-new-a-first-connection-moves-in-a-partition.md)

**How it showed.** A client resumed with `X-Is-Latest` in a partition, and went on with another reply than its first connection did. That scheduler was then killed, or cut off again.
The client resumed from an event before the partition, without that header, and got the first connection's tokens in place of those that it had. That was 2 of about 4,000 requests.

**Cause.** Such a resume must know of every move, but a completion was taken for the whole history. And a resume with `X-Is-Latest` can part from the first connection with no move of its own.

**Fix.** It now waits while a resume with `X-Is-Latest`, later than its own event, is on record with no ending, and meanwhile is not sent a kept reply.

That resume may be on no record in reach. In one run a scheduler is dead. In another it is cut off, and has served that resume. The others hear the same in both, so they could only
wait in both, and then the loss of one scheduler would end every stream that is resumed without the header.

Nor can that client be given an error instead. Take a second client, which never sends the header, and has lost all of a completed reply after the same event. It sends the same resume to the same nodes,
and is owed the end of its reply until the deadline. Whatever refuses the first refuses the second, whenever a scheduler is silent. An event id cannot tell them apart, since it was signed before they differed.
The far side would have to tell the near side before it sent a token, and then a cut-off region could serve no resume.

**Test.** `test_going_back_to_an_event_before_a_partition_gives_no_tokens_of_the_reply_that_was_left`, in `tests/api/test_two_completions.py`. One case is expected to fail.

**Cost.** If that resume's scheduler was killed, the wait lasts until the deadline.

**Since closed.** [Resolving a resume from its records](../resolving-a-resume.md) replaced this mechanism, and removed what was left of the bug.
