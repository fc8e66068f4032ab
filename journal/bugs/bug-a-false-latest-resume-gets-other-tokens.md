# A client that falsely says its event is its latest can be sent other tokens

**Status:** given up

**Found by:** reading the manual against the promises.

**How it showed.** On engines that do not repeat themselves, a client that reads on after the event that it resumes from with
`X-Is-Latest` can get two tokens for one position.

**Why no fix is possible.** Across a partition, the scheduler that gets the resume sees the same bytes whether the first
connection died or is still being read. It must serve in the first case, and cannot learn what the other side sent in the
second.

**Test.** `test_a_client_that_reads_on_after_its_latest_event_is_sent_one_reply` in `tests/api/test_two_completions.py` is
expected to fail.

## The exact conditions of the limit

**On real engines, a client that sends `X-Is-Latest` though it has later tokens can be sent other tokens.** So can one that reads two connections at once. Resume only from your last event, as our client does. *Why:* That header is the client's word, which nothing can check without the log.

## On real processes

This was checked after a pod began to leave out a stopped attempt's tokens for a resume that has none. Clients hung up near their first token, stayed away for up to 31 s, and resumed from the start, once or twice, on stand-ins that never repeat themselves.
Each run had 120 requests. One had only new nodes, one had schedulers and pods of both releases, and neither had a client that read two connections at once. No token changed, each look-up had exactly the tokens that its client had read, and the usage totals were their sum.
About half ended with `resume_mismatch` in both, since a token that was written must be repeated even if it was never read.

**Two resumes that are read at once get different replies even without that header.** We infer that the first attempt had not begun. Of 36 such pairs, 27 both completed and differed from the first token, and with only 0.3.1's schedulers 25 did. Each was billed once.
