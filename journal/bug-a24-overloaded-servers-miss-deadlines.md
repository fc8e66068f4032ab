# A24: Accepted streams ran out of time when most overloaded servers were lost

**Status:** partly fixed

**How it showed.** Ten of twelve slow, overloaded servers are killed, a region is cut off, and its schedulers freeze. Two to four accepted
streams in 1,000 missed a deadline of 40 s.

**Cause.** Traced in the simulator, there were five. (1) A server that had started a few recovered streams gave the next recoveries 2 ms of
each step. (2) It went on taking new streams meanwhile. (3) A recovery was awaited for as long as the planner's guess, though its pod had
quoted far less. (4) A resume whose pod was out of reach made its reply again from the start, and never asked that pod again. (5) A recovery
that has joined a long queue on a survivor stays there when idle servers return, and if its scheduler is then lost too, its tokens exist
only at its client.

**Fix.** The first four. A recovery within a minute of its deadline gets over half of a server's time. A server takes no new work while
recoveries want its lane. A recovery is raced once it is late by its own quote. A resume that is catching up asks its old pod each second
(simulated pods only). Simulated misses fell from 11 in 6 runs to 9 in 12. Racing the recoveries that are queued in a region which has been
cut off made no difference, and was dropped. The best lead for (5) is to race a queued recovery as soon as another pod quotes a shorter
time. A client that sends its text back, as the shipped one does, is spared making the reply again.

**Test.** `tests/scheduler/test_mass_failure.py`, whose last test is expected to fail. `overloaded_servers_miss_deadline` is a matter of
chance, and still exits with 1: in its last run, 1 of 1,434 accepted streams timed out.

A live check of the promises, with the same kinds of fault and a mix of clients, did much worse: 15 of 1,284 accepted requests (12 in 1,000)
missed 40 s on idle cores, against 22 of 1,184 before these fixes. Six of the 15 had sent their text back, so that is no cure, and (5) is not
the only cause left. Several only crawled: one waited 10 s for its first token, and then 231 tokens took 29 s. A later run with one tenant
had 3 of 1,549.

**Cost.** Running streams on a server slow to about half speed while it recovers streams whose deadlines are near, and it refuses new
requests while recoveries queue for it.

**Known issue.** When most of an overloaded fleet is lost together with its schedulers, accepted streams can still miss a deadline of
under a minute (from 1 to 12 in 1,000 in our runs, at 40 s), even if their clients send their text back when they resume.
