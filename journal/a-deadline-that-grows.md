# A default deadline that grows with the reply

**Problem.** Every request without `X-Deadline-Ms` had 600 s. A full pod makes a token every 50 ms, so a reply of over 12,000 tokens was accepted, kept its pace, and
failed. Simulated on one rack, 1,678 of 1,800 replies of 16,000 tokens did.

**Choice.** The default is 600 s, or 100 ms for each token that the reply may have if that is more. Such a reply also ends after 600 s without a token. The same 1,800 now have 0 errors: 1,800 complete, and 0 are refused.

| Option | Why not |
|---|---|
| Refuse by each tenant's usual length of reply | The first long replies still fail, and later ones are refused on an idle fleet |
| No deadline, and only the limit on silence | A request's id carries its deadline, and its record becomes final by it |
| Look for silence in the scheduler core | It does not see a resume that is still waiting, or a reply that only waits for its reader |

These were rejected by argument. The API server's sweep already visits each quiet stream for its keep-alive, so it looks there, and writing a token costs nothing more.

**What else had to change.**

- `flex` work was deferred if it had 900 s or more. Every chat without `max_tokens` would have begun to wait for idle pods, so only a deadline that the client gave counts.
- The shipped client always sent what was left of 600 s, which would have hidden the new default. It now sends nothing, and takes the deadline from the `200`.
- A resume counts its silence from the last token in its event id. A scheduler with no pod breaks its clients' connections every few seconds, and each resume would otherwise have
  started the 600 s again. The id has no bit for a default deadline: a resume has one if it sends no header, and its id's deadline is what the rule gives.

**Cost,** read from the code and not measured.

| | With a deadline of 3.5 hours, as for a chat with no `max_tokens` |
|---|---|
| A completed request | Final as soon as before |
| A resumable one that is cancelled or fails, or any that dies with its scheduler | Final, and billed, at the deadline |
| Settlers' memory | Bounded as before, since a page is read again when it is due |
| Replies that a scheduler keeps | They stay until its 32 MiB are full, where they left after 600 s |
| Replies that a pod keeps | Ten minutes at most, as before |
