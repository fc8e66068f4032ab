# New: A client was held to a reply that its first connection had moved to

**Status:** fixed

**Found by:** an independent tester of the fixes to resumes and final records

**How it showed.** On real vLLM, a partition parted a scheduler from its pod and its client. It moved the stream, and completed another reply into nginx, while the
client resumed the old attempt. A second resume, after the heal, got `resume_mismatch`, 3 times of 3. The record could be final with the reply that the client never had.

**Cause.** Nothing said which reply an event or an ending belonged to. It was guessed from the records of moves, and each of five guesses missed a case.

**Fix.** One rule replaces the guesses. A resume's *turn* is when it arrived, but later than that of any connection that it knows of. At its first token it makes the
reply its own, unless it is repeating a completion, and from then on its event ids and its ending name its turn. A resume is held only to endings from its event's turn on.
All earlier ones were either matched by that connection, whose ending carries the most that they were sent, or are of a reply that the client has left. With no fault each connection
knows all before it, so a client that lies about its event gains nothing.

The record follows the same rule, but a turn is not enough there, since a try that its client gave up may arrive late. So a connection is left out only for one that has
`X-Is-Latest` and a higher number too. `X-Sent-Before` raises a resume's number, and our client now counts every resume in it, which puts all of its connections in one order.
A late try has a later turn than the client's reply, so its ending also says the latest reply that it knew of.

A pod or a scheduler may hold the other reply under the same request id. A kept reply that does not fit is now passed over, and a pod's no longer ends the stream at once.

**Test.** `tests/engine/vllm/test_rival_replies.py` runs real schedulers, API servers, request logs and pods in virtual time, with engines that never repeat themselves. A seed chooses
connections, resumes, lost and late tries, partitions, kills and wipes, and each record is judged by what its client received. Before the fix, 7 of 1,906 requests in partitions had
a false final record, in seeds 3 and 11 among others. The two cases that were expected to fail, in `tests/api/test_two_completions.py`, now pass.

**Cost.** On real engines a resume's event ids are a few bytes longer, and a record's outline has four more fields. A resume reads all of its request's records from the store,
where it read the first 64, behind which a client could have hidden a completion.
