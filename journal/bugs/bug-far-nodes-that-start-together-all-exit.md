# Pacing made far nodes and commands run out of time

**Status:** fixed

**Found by:** a model that tested the pacing of the store's clients

**How it showed.** Eleven nodes started at once on a fleet of 60,000 tenants, over a link of 1 Gb/s, and all exited after 20 s, again and again. With the pacer's port filtered, far commands said that no store answers.

**Cause.** The pacer shares its quota equally, so every answer ends at the same late moment. And the dial of a filtered port took 4 s of a command's 5 s.

**Fix.** Time in which the pacer is still sending does not count towards such a limit. Turns shrink as connections grow, and NATS waits for the pacer. A port that accepts nothing in 1.5 s counts as closed.

**Test.** `tests/cluster/store/test_far_clients.py` has the first. The second was shown only by the tester's script.

**Cost.** A start takes as long as the quota requires.
