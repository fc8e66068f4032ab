# A crash left ten seconds of tokens unbilled

**Status:** fixed, but for the last two seconds

**Found by:** a model that tested the bills on live clusters.

**How it showed.** Ten streams had got 3,350 tokens when their scheduler was killed, and 10 were billed.

**Cause.** A stream's position was recorded after its first tokens, and then every 10 s.

**Fix.** Between those, a scheduler notes each position every 1.5 s to a recorder on another node (`records/positions.py`). That recorder keeps the last notes in memory, and
ships them only if the scheduler falls silent for a second.

| Option | For a stream of 10 s, which has four or five facts | Why it lost |
|---|---|---|
| Record every 1.5 s | Six more facts, each on four disks and in the log | It more than doubles the work of the settlers, which limit the fleet |
| Positions in shared memory, like withdrawals | Nothing | They are lost with the machine |
| Ordinary batches, with a receipt from the scheduler once they are outdated | Six more facts on one disk | Held batches keep marks back by 1.5 s, and so every call with a key |
| **Notes** | Six more facts in one recorder's memory | |

Those counts are arithmetic. Only the notes were built.

**Test.** `test_it_is_billed_for_all_that_it_had_sent_two_seconds_before` in `tests/api/test_true_outcomes.py`, and `tests/records/test_facts_on_their_way.py`. Live, 3,234 of 3,386 tokens were billed.

**Cost.** A note takes about 180 bytes, and 1.4 µs to pack, for each stream every 1.5 s. A scheduler with streams sends four more messages a second. Where no other node of its region records, it records each note as a fact. If that recorder dies
together with the scheduler, up to 10 s still go unbilled.
