# A24: Accepted streams ran out of time when most overloaded servers were lost

**Status:** partly fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Ten of twelve slow, overloaded servers are killed, a region is cut off, and its schedulers freeze. Two to twelve accepted
streams in 1,000 missed a deadline of 40 s. Live, one stood at 117 of 120 tokens for 31 s while new requests were admitted.

**Cause.** Traced in the simulator, with each pod's queue printed beside each missed request's offers. There were many.

1. A server that had started a few recovered streams gave the next recoveries 2 ms of each step, and went on taking new streams.
2. A recovery was awaited for as long as the planner's guess, and later for half as long again as its pod's quote. It stayed in that queue
   when idle servers returned, when its prefix had been computed elsewhere, and when the pod's region was cut off.
3. A recovery that shared a prefix waited for the job that was computing it, which kept its own place at the back of the queue. Whole
   servers stood idle for 15 s behind one such job, and declined other recoveries because their queues looked long.
4. A busy server would not hand over a prefix that it held, so most servers spent 6 s computing the same one.
5. A reply that was nearly done went last, though another failure would mean making all of it again.
6. Recoveries slowed a server's running streams to a third of their speed, whatever those streams' deadlines.
7. A resume whose pod was out of reach made its reply again from the start, and never asked that pod again.

**Fix.** In the same order:

1. A recovery within a minute of its deadline gets over half of a server's time, and a server takes no new work while recoveries want its lane.
2. Such a recovery is looked at each second. It is hedged if its region is silent, or if another pod would take about half as long.
3. The job takes the place of the most pressed recovery that waits for it. An idle lane takes any recovery that can start at once, and nothing
   waits for a job whose own prefix is overdue.
4. A recovery's export goes before all else, even at a server that has just declined its prefill.
5. Its place allows for its whole reply.
6. They do so only while every stream can afford it. (At first one long reply forbade it, however much time that had, or even if it could
   never end in time. Now only a reply's next 192 tokens count as slow, and one that must miss does not count.) A recovery is promised quick steps when it starts to decode, and not while it is queued.
7. It asks that pod each second.

The second and last apply to simulated engines only. Simulated misses fell from 16 of 28,392 to 2 of 37,011, and streams that took over 30 s
from 3.6% to 1.4%. Seeds that nothing was tuned on had 1 of 32,708. Keeping recoveries' streams off prefill servers, and having the waiters of a cancelled job choose a new one, did not help.

The two that were traced had waited 12 s for a first token, as their objective allows, then lost their pod, and then the next with its region. The
other way to miss has no fix in the servers: if pod and scheduler are lost together, only the client has the tokens, and making them again may
take longer than is left. Only copying every stream's tokens to another region as they are made would help, and not on real engines, which make a reply again from its start.

A later search for a miss to trace found none. The same faults were simulated with one tenant and the campaign's clients, half of whose resumes send
no text back: none of 56,000 accepted requests missed in 35 seeds, and none of 18,000 in 12 more that killed six servers a second time.

**Test.** `tests/scheduler/test_mass_failure.py`, whose last test is expected to fail. `overloaded_servers_miss_deadline` is a matter of
chance, and exited with 0: none of 1,639 timed out. Two live checks of the promises had none of 1,752 and none of 1,350, where they had had 3 of 1,549 and 6 of 1,366.

**Cost.** Running streams with time to spare slow to a third or a half of their speed while their server recovers others, and it refuses new
requests meanwhile. A hedged recovery holds memory on two pods, and counts as a failover.

In a later live run with four tenants, ten of twelve servers were killed, and a partition followed. Three streams of one tenant stood still for over 30 s
with no plan in the region that was cut off. Why is not known, and the test that is expected to fail shows only two failures in a row.

**Known issue.** When most of an overloaded fleet is lost, a stream can still miss a deadline of under a minute (at 40 s, 4 of 1,263 in one live run with four tenants, and about 1 in 20,000 simulated), and a client that does not send its text back when it resumes may need time for its whole reply again.
