# A resumed reply ran past its stop

**Status:** fixed

**Found by:** the check of clients' records against the promises, once in 81,000 replies.

**How it showed.** A reply that should have had 111 tokens completed with 171, and all were billed.

**Cause.** The sequencer adds a reply's last token, delivers it, and only then ends the stream. If the API server finds during that delivery that the client has hung up, it cancels the request, and `UnfinishedReplies` kept every token with no ending. A resume took them all and decoded on. Every ending was affected: a natural stop ran on, `sim_output_tokens` gave a token too many, and a reply at its token limit never ended.

**Fix.** The last token is left out when a reply is kept, and again when one is taken, since a scheduler of 0.4.0 may be on either side. The engine makes it again, and says whether it ends the reply.

**Test.** `test_a_reply_ends_where_it_should_if_its_client_leaves_at_its_last_tokens` in `tests/lab/fuzz/test_api_campaign.py`. Of the first 24 seeds from 18,000,000, six failed before the fix, which is as many as have simulated pods, and none after.

**Cost.** Such a resume decodes two more tokens.

**Why the campaigns missed it.** The campaign through the API had replies of at most 40 tokens, and a resume asks for kept tokens only if it is 40 behind. Its clients also always sent their text. The campaign of the cores has long replies, but its API server never cancels during a delivery, so it kept only replies that had not ended.

**The other places that keep tokens,** all read for this fault:

| Place | Why a last token stays with its ending |
|---|---|
| A pod's replay buffer | It stores the ending, and the last piece of a replay has both |
| Rows and deltas of a real engine | The last output waits for its usage, and then leaves whole |
| A move's held tokens | A run with an ending is never held |
| A handover between simulated pods | A stream that has ended has left the batch |
| Completed replies | They store the ending. A stop string is found again |
| A client's text | `restore` leaves the last token out |
| Kept tokens on real engines | A resume takes only those that its client has |
| Event ids | The last token's id has the ending |
