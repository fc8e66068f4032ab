# Excusing only what a fault touched

## The problem

The whole suite passed beside many bugs, partly because the checkers excused too much. In the campaign through the API, one
scheduler's crash let every request of a run be late or in doubt. An answer in doubt was not compared with what its client had received.

## What we chose

A *witness* notes what really happened: which connections and unsaved facts died with a scheduler, which attempts an engine broke,
and which nodes could not hear each other when. Each excuse asks it about one request. The simulated wires also keep all that a server wrote, so a
bill is held between what its client read and what was written to it.

The live audit has no such witness. Its excuses now need a fault on the request's own scheduler at the time in question, or on the store.
Most narrowed rules have a test with a planted fault that the old rule would have let pass: `tests/lab/fuzz/test_api_excuses.py` and `tests/audit/test_reach_of_faults.py`.

An expected failure must be strict and name its exception, and no mark excuses a fixture. A simulated node's exception used to be
raised as an `AssertionError`, which any such mark would have excused.

## What it found

- [Tokens were billed to a client that had hung up during a pause](bugs/bug-tokens-after-a-hang-up-in-a-pause-are-billed.md).
- [A second stop lost unsaved facts](bugs/bug-second-stop-loses-unsaved-facts.md).
- [A burst stopped a scheduler's event loop](bugs/bug-burst-of-bodies-stops-the-event-loop.md). We first took its `429`s for a tenant's fair debt, and
  widened our own bound twice before we traced it. The bound is back where it began.
- A region that lost a scheduler often left its old trio open. [Part of that stays open](bugs/bug-fault-while-trios-change-stops-verdicts.md).

Seeds from 240,000,000 may end with every node down while the log is trimmed, the store is restored, whole or from an earlier backup, or every recorder's disk is lost. No final answer that the store still has may change, and
the totals must stay exact. That found two bugs: a look-up reopened an expired request, and a restore reopened a former trio.

## What we took back

As the new draws failed, we added allowances: for a fast clock, a retired trio, a bad disk's logged error, a slower verdict after a gap, and a
client that avoids a scheduler. A second reader showed that each was an exemption, and all are gone. So these now fail a seed:

| What fails | What it is |
|---|---|
| A fault while trios change | An open bug |
| A restarted scheduler with a fast clock, which hears no other | An open bug |
| A scheduler that stops while it is cut off and its disk is stalled | It rightly logs that it could save nothing, and any logged exception fails a seed |
| A verdict 12 to 15 s after its deadline, after two bad disks | The campaign allows 12 s |
| In the campaign of the cores, a cut-off region that can decode only another model | Its scheduler lets the stream go, and the campaign's client keeps returning to it |

## What is still excused

- Trimming, restores and the loss of several disks come only once a seed's requests are settled. The campaign has no duplicate name, front or discovery: its hosts are keyed by name and have no sockets. Each has tests of its own.
- After two recorders of one trio restart on bad disks, any resumable request that had arrived by then may be in doubt.
- A client that goes back behind its latest event, and does not count its tries, may get a mismatch after a fault. The API has forbidden that since it gained `X-Is-Latest` (23480e03).
  Such a client can get one with no fault too, which would fail its seed.
- Under load the audit cannot see that a cache hit is too low, since nothing outside a pod shows what it evicted. On the calm cluster it requires exact hits. A resume from before the first token may
  report none only near a fault, a stall or its deadline, or after another resume.
- A simulated pod's memory is a count inside it, so the audit takes its word. The campaign of the cores recounts the data, and checks every hit.
- The audit looks for leaks only in a run of 600 s. In CI, `tests/lab/fuzz/test_leaks.py` counts what the nodes hold after each of eight rounds of clients, and catches a planted leak of one id for each request.
- The drill compares sums for requests that broke off with no error.
- A live link meter cannot date the bytes that came during its own stall. In virtual time it is exact.

## Tests that failed now and then

| Test | Cause | What changed |
|---|---|---|
| `api/test_flex.py` | A stall of 0.6 s makes the client ask again, and the test counts requests. Pausing the schedulers gave that failure, though we do not know that the earlier one was the same | Its client bears 4 s of silence |
| `tools.audit.tenants` under load | Its attackers run at a low priority, and in two rounds used up all their time in starting. Two other rounds had late or refused honest requests on oversubscribed cores | An attack is timed from its first connection. Each round says how long the scheduler waited for a core |
| `audit/test_audit.py`, in the burst | It sent one request for each turn of a starved loop. Beside another audit on four cores, its calm part took over four minutes | It encodes faster, and sends five at a time |
| The same, in `lost_endings` | One look-up must be final, and waits 6.5 s from the reply's end. On crowded cores 100 verdicts took 0.7 to 3.1 s, so a stall of a few seconds more would fail it. We did not see that happen | It asks again only for as long as a scheduler was starved. A test in virtual time holds a verdict to 3 s |
| The same, in `names_its_pods` | A stalled scheduler leaves an attempt running. If a client goes back to it, the check expects another connection's pods | A resume is held to the pods of the event that it came from |
| The same, in two probes of the calm cluster | With 40% of the CPU stolen, the watcher measured starvation nearly all the time. Stalled schedulers leave attempts running for a resume, and a reply with a deadline of 3 s did not complete | [Its reply has longer](tests-on-starved-cores.md) |
| A run of the suite that was cut off at 100% | Not reproduced | [A hang at the exit would now show its cause](tests-on-starved-cores.md) |

Two planted bugs ran only with `THOROUGH=1`, by a search through seeds. One search took 60 s, and the other found nothing in 100 seeds. Each is now a story with the order of faults that it needs.
The live drill has its overload and five store nodes again. Hypothesis keeps its fixed examples in CI, and one run of its 30 tests with new ones passed.

## The seeds that ran

The aim was 5,000 new seeds of each campaign on nearly final code. The machine was too crowded for that.

| Campaign | Code | Seeds | Failures |
|---|---|---|---|
| Through the API | `09f626cd`, before the fixes | 2,000 from 200001000 | 77 |
| The same | About `4667c3b0`, with the allowances that were taken back | 1,300 from 200010000 | One fault while trios changed, and two where the simulated socket misdated a deadline, which is mended |
| The same | About `9ae9aacc`, with none | 624 from 210000000 | Two faults while trios changed, two stops on a bad disk, and [one new bug](bugs/bug-early-hang-up-after-a-stall-dooms-a-resume.md) |
| Of the cores | About `09f626cd` | 4,000 from 200000000 | Two of the returning client, one recovery that is now fixed, and [one bug in cells](bugs/bug-cut-between-schedulers-hides-a-cell.md) |
| The same | About `babc0aa2`, with the client that avoided a scheduler | 1,500 from 200004000 | None |
| The same | About `9ae9aacc` | 800 from 210000000 | None |

From `e4f938ee` on, batches of 150 to 300 new seeds followed the fixes as they came. **No one commit has had 5,000.**

| Campaign | Code | Seeds | Failures |
|---|---|---|---|
| Through the API | `e4f938ee` to `edb6f008` | 1,680 | Eight. Seven are fixed, among them a reply that was received whole and settled as `unknown` |
| The same, with upheavals | `795d68e6` and `99571980` | 720 | Thirteen, after a trim or a restore. The eight that were run again pass since the fixes |
| The same | `f8e848fd` to `75740096` | 960 | Two. In one, the campaign's own store gave a trimmed log no date, which is mended |
| The same | `80d1eafb` to `2c4038c2` | 1,300 | None |
| Of the cores | `e4f938ee` to `99571980` | 1,350 | Six, which pass since a stranded resume is told which region to try |
| The same | `f8e848fd` to `dce2aea4` | 1,800 | Eleven false cache hits, which `e81a54fc` had caused. All are fixed |
| The same | `c02e8749` to `9efb3413` | 1,200 | [One open bug](bugs/bug-resume-stays-on-a-crawling-prefill-pod.md) |

Two seeds through the API still fail, since we added no excuse for them. In 230006027 a completed reply's copies are gone, its resume gets a mismatch, and its record is in doubt though no fact was lost.
In 241006051 a client goes back behind its latest event, with no fault.
