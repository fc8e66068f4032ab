# New: After hundreds of resumes, a client could void its bill or be sent other tokens

**Status:** fixed

**Found by:** an independent tester of the fix for [rival replies](bug-new-a-first-connection-moves-in-a-partition.md)

**How it showed.** On real vLLM, with no fault, a client resumed 330 times at one scheduler. It then read a whole reply of 400 tokens, and resumed once more from an older event, which it
called its latest. The final record said `cancelled`, with 13 to 17 tokens, 3 times of 3. An honest client that went back to its first event was sent other tokens than it had.

**Cause.** So many connections are recorded as one. Their ending was shown only while none was open, and a resume that asks is open itself, so none of them knew of those before it.
That ending also said only what the last of them had been sent.

**Fix.** Up to three of their endings are kept unchanged, each as a connection of its own: the one on the latest reply, the one that was sent the most, and the client's latest try.
They are always shown, and are written with the merged ending, which a resume is now shown too. A completion of another reply than was already completed there is written too. The rule that tells replies apart is unchanged.

**Test.** In `tests/engine/vllm/test_rival_replies.py`: `test_a_client_whose_connections_are_merged_cannot_undo_its_bill`, `test_going_back_among_merged_connections_changes_no_token`,
and the seeded test with every resume merged.

**Cost.** On real engines, up to six more records for a request whose connections are merged. Its timeline shows their endings.
