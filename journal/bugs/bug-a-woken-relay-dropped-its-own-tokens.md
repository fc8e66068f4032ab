# A woken relay dropped its own tokens

**Status:** fixed

**Found by:** a model that tested trunks on a live cluster

**How it showed.** A scheduler that was its own relay froze for 4 s, and its far streams paused for 5.5 s.

**Cause.** After a stall of over 3 s a relay dropped all that had waited, since the senders had moved to another path. Its own streams had not moved.

**Fix.** It drops only other nodes' envelopes. The pause is now 4.05 s.

**Test.** `test_a_relay_that_wakes_keeps_its_own_messages` in `tests/link/test_trunks.py`.

**Cost, and what failed.** No cost is known, and nothing else was tried.
