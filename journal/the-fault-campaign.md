# A fault campaign on small, odd fleets

All figures are simulated.

## The problem

The scheduler and the pod were written in one go and had no tests. `sim` gave no wrong token, but its traffic never
stops naturally, never cancels and never has a short deadline, and its pods hold 140,000 blocks, so most recovery code
had never run.

## What we built, and why

- **Small fleets rather than large.** A seed has 1 to 4 regions, pods of as few as 12 blocks and one lane, and about
  85 requests and 14 faults in six seconds. It takes about 0.2 CPU-seconds. 200 seeds ran 99% of the lines of
  `scheduler/` and `pod/`; most of the rest answer malformed messages.
- **Its own clients.** Those of `sim` are built for speed and know one kind of request. These compare one token at a
  time, and check the `Door` protocol too.
- **Leaks are found by walking each node's object graph** for per-request objects. A list of tables would miss the next
  table that someone adds.
- **Every message is encoded and decoded**, as on a socket, so a value outside its bounds fails here and does not break a
  connection in production. That found the third bug below.
- **Forgeries are real messages with a field changed.** A random message names no live attempt, so it would be dropped at
  the first line of its handler. We did not measure that alternative.

## A wrong guess

We expected a flood of wrong tokens and leaks. The first 1,300 seeds, with half the present traffic and faults,
found nothing at all, and no seed has ever given a wrong token or a lost request. So we made the storm heavier,
measured coverage, and planted six bugs, each of which is caught within 100 seeds. Releasing by position, and giving
every wait a time limit, seem to leave little room for either.

## The bugs

| Found by | Bug | Fix |
|---|---|---|
| Seed 644 | An offer overtaken by its own cancel, and never answered by its dead source, held memory on two pods for 100 s. Holds lasted until the job was *due*, and a pod slowed 1,000 times had quoted 96 s. | An unanswered job expires after the scheduler's patience. The grant extends it. |
| Reading | A pod out of memory asked again every tick to have a stream moved, and each ask cancelled the last try. With the scheduler over a tick away no move ever finished: 2 of 4 streams failed over. One such stream also stopped a drain. | One limit on asking, for every reason to move. |
| Seeds 20272, 21257 | A slowdown that began as a pod woke from a pause stretched work that had already ended, backwards. The pod measured a negative pace, and sent a status that no scheduler would decode. | Only unfinished work is stretched. |
| Forgeries, 47 of 200 seeds | Attempt 0 matched every stream that had no attempt. | `Outlet.find` refuses it. |
| Forgeries, 27 | A grant of the wrong number of blocks, or of tokens without their cache, crashed the pod that took it. | `pod/scrutiny.py` checks each grant against its offer. |
| Forgeries, 22 | An ending too large for its column. | Bounded in the message. |
| Forgeries, 8 | A pace of zero was divided by. | Bounded in the message. |
| Forgeries, 3 | Hashes that were no chain left an empty extent in the cache. | `match` never splits off nothing. |

Seed numbers hold only for the code of their day, so each of the first three has a story in `tests/`.

## Where the campaign itself was wrong

- Seed 22425 reported a reply kept for ever. It was 0.4 s old: an offer delayed by the storm had landed in the middle of the
  check. So leaks were being judged while messages were still on their way, which could hide one too. The campaign now
  waits out the longest delay first.
- With forgeries, a node may pass on an absurd figure, such as 10^9 s plus a little, that the next node's decoder
  refuses. That was counted as a crash. It is not one, and is now refused as the runtime would refuse it. Without forgeries it still fails.

## A second look at the tests that were changed

Someone who had written none of them compared each with its old self.

| Change | As strict? | Now |
|---|---|---|
| `tests/lab/sim/test_faults.py` ran without a controller | No. One test needed that, since a controller rightly ends a drained pod early, but all five lost it | Four have it back. A new one has the pod gone by its notice, and replaced once, under a controller |
| Leaks are judged once late messages have landed | Nearly. The wait is right, but it also moved the 60 s limit up to 3 s later | The limit counts from the last client's end again |
| Only the replies kept at that moment had to go | No. A reply that was kept later, or whose expiry was renewed, escaped | No reply may remain. That passed 600 seeds, but an offer on a nearly dead link can start a reply during the check, so such a reply gets one term of its own. Checked again: a reply kept for 90 s is caught |
| With forgeries, a refused message is dropped | No. Calling it a crash was wrong, but every decoding error was excused, and the runtime drops the whole connection, not one message | Only a number out of range is excused, and its sender hears that the peer is down. In 40 seeds that was 69 messages, 63 of them from a controller that had been told a term of 2^63 - 1 |
| The live generator judges 5 ms at a time | Yes. Verdicts rest on times noted as bytes arrive, and the run cannot end with one unjudged | Unchanged |
| The live leader test strikes the leader itself | Stricter there, but it no longer killed or froze every controller at once, and its notice grew from 20 s to 25 s | The notice is 20 s, and the old test stands beside the new |
| The expected split of roles followed the policy | Yes, and it is no fault test. But two of its three cases had come to expect no change | Cases on both sides of the threshold |

Nothing killed the emulated cloud in the middle of its work. `tests/controller/test_live.py` now does, under load: during a
notice, during a boot, and just after a start and an end. Each pod must have had exactly one process.

## A third look

Again by someone who had written none of the changes.

| Change | As strict? | Now |
|---|---|---|
| A gate that paces to the whole share had to show in two of four storms | No. The 1 Gbps storm had lost it, and at 0.4 Gbps 1 seed of 6 showed it: such a gate fills only 90%, and hides in what others leave | The storms also run with cache alone, judged against the leased part, and all four must catch it. Over 20 seeds of each, the real gate peaked at 0.53 to 0.82 of that part, and the planted one at 1.09 to 1.67 |
| `tests/lab/sim/test_faults.py` and the live leader test, as tightened above | Yes. Every old case is back, with its old limits | Unchanged |
| The leak check | Stricter than at first. But its second term also excuses a reply whose expiry is renewed just once, which "no reply may remain" did not | A second term is now given only if every kept reply was asked for by an offer that was seen to arrive after the jump. A planted renewal passed the old check and fails this one. 2,000 seeds pass, and none needed a second term |
| With forgeries, only a number out of range is excused | Stricter than excusing every error. Looser than the first version, on purpose | Unchanged |
| The shards test tries again if a shard was late | Nearly. One shard's lateness excused the other's death by a signal, or its other input error | Every shard that failed must have been late |
| Streaming is timed by the best of five, not two | The tolerance is the same, but an overlap that works only sometimes passes more easily. It is no fault test | Unchanged |
| Hypothesis has no deadlines | Yes for every assertion. A slow example now fails only at the test's 300 s limit | Unchanged |
| The version test also raises `OLDEST_VERSION` | Yes, and it refuses in both directions. But a node that refused its older neighbour passed every handshake test | A new test catches that |

The changes to the share, shards and handshake tests in that table were then read by someone who had not written them. The first and last only add
cases, and the shards test now retries on a subset of what it did, so each is at least as strict.

## Results

After those fixes, seeds 0 to 9,999 all passed, in 31 CPU-minutes: 872,367 requests, 138,809 faults, 124,914 failovers and
82,783 resumes. So did seeds 10,000 to 19,999, on later code.
600 hostile seeds delivered 3.4 million forgeries with no crash or hang.

With the faults switched off, 41,000 requests on these fleets had 7 needless failovers. The one that we traced was a
prefill on a one-lane pod that ran past its quote.

Not covered: a node that lies can still spoil replies, or blind a scheduler to a pod. Clocks differ in offset here, but not
in rate.
