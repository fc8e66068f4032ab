# Why the promises hold

[The guarantees](../docs/guarantees.md) state each promise and its limits. This entry has the whole argument for each, and
[store-admission](store-admission.md) and [recording-first](recording-first.md) have the designs that lost.

## 1. A completed stream equals the reference exactly

A pod decodes from the KV cache that it really holds, and a block is named by a keyed hash of its whole prefix. A
block that moves is used only when all its layers have arrived and matched their checksums. Failover is a new attempt on the
prompt plus what was delivered. Every allocation, transfer and token carries its attempt's number, so what an old attempt sends late is ignored.

## 2. A delivered token is never retracted or changed

One place releases tokens: the `TokenSequencer` of the scheduler that holds the connection. It releases a token
only at exactly the stream's next position. A resume carries a signed position and a keyed digest of what the client has.
The new scheduler gets those tokens from the pod, or regenerates them, and goes on only if they match. Otherwise it ends
with `resume_mismatch`. On engines that do not repeat themselves, a client may also have tokens beyond its event. So every
resume is on record before it sends a token, and one that does not say `X-Is-Latest` must match all that the records show was sent.

## 3. An accepted request ends, in completion or an explicit error, before its deadline

Every stream is always waiting for something by some time. One timer over all streams turns any silence into a
failover, and a stream keeps trying until a margin before its deadline, when it gets `deadline_exceeded` (`resume_timed_out` on a
resume). None of this needs the store, the controller or a gate. The scheduler may freeze just then, so
the margin is longer than a client takes to notice, and to hear the ending from a scheduler
across the world. This holds for any deadline of 2 s or more. A request that ends only by its client's own timeout, while
a scheduler is in reach, counts as lost. Every stream that has ample time left after the last fault completes.

## 4. A shortage refuses or delays new requests, and never corrupts an accepted stream

A request gets its `200` only after each pod on its plan has set aside memory and lane time, and the gate has
granted any transfer. Otherwise it waits for a bounded time and gets `429`, or `503` if its scheduler reaches no pod of its model. New work
leaves headroom that only recovery may use, and recovery goes to the head of the prefill queue.

A request is accepted only if it can finish. Its length is *known* from `ignore_eos` or `min_tokens`, and never from `max_tokens` alone.

- Memory is reserved for all of a known length, and otherwise for as long a reply as its tenant's recent ones. One that
  outgrows its pod's memory pauses until it migrates or memory comes free. What no pod could hold gets `400 context_length_exceeded`,
  as does a request that needs larger pods than its model has had for ten minutes.
  Real engines cannot pause a reply, so they have their own rule.
- A reply of known length that needs quicker steps than the TPOT SLO is promised them, or else waits or is refused. Among
  several tenants, such a promise takes at most half of a pod from the others. A reply that is too long for its deadline
  even alone is accepted, if it can have a first token. The first is a limit, and the second a known issue.
- To leave time for failures, a pod must be able to start the request nearly at once, or a minute before its deadline.

## 5. No pod's memory and no link's reserved share is exceeded

Each has one owner, which checks and takes in one step. KV cache that is arriving, being computed or about to be
generated is reserved first. Every allocation expires, so a lost message leaks nothing. A link's share is
divided into a fixed quota for each sender and one leased part.

## 6. Bound content never leaves its geography

One function, in `protocol/residency.py`, gives a request its regions, and they travel with its content. The planner keeps to them, each pod
checks them again, and the runtime withholds any message that would still leave. They are part of its block hashes, so no other request can fetch its KV cache.

## The request log never contradicts a client

A request is synced by two recorders before its `200`. A completion is synced by two of its region, and one of
another, before the client hears of it, and is withdrawn if its ending cannot then be written. Only a region that is [cut off](what-no-fix-can-remove.md) goes without the far copy. A resume
is synced before it sends a token. Any other outcome waits until the recorders' marks prove that no further resume
was served. On real engines, two connections that are cut off from each other can complete one reply at different
lengths. So there a resumable completion is final only 30 s later, and a rival sets `usage_in_doubt`.

## What the store has confirmed is kept

A write is confirmed once two of the store's three nodes have synced it, so one bad disk leaves a good copy.
The danger is that a node which has lost a write votes for the node which never had it. No disk can prove that it has
lost nothing, so none is trusted at the start. Each JetStream stream has its own Raft group, and a node that starts stays
out of each until one of these is true (`cluster/store/rejoin.py`):

1. **The other two have committed without it.** Each of them then has the whole log, so its vote can elect nobody who lacks a write.
2. **Both peers have answered, and one that is still out has a log no later than its own.** Whatever that one holds,
   this one holds too. So the good copy is with one of the two that are in, and neither is elected without the other.

Rule 2 leaves out exactly one node of each group, the other two commit, and rule 1 lets it in. So nothing deadlocks while
all three are there. Five nodes work alike: each has everything, three confirm a write, and two are left out.

- **Disks of another store are kept out.** A new store needs every node, and draws a random id, which each writes into
  `DISK/sealed`. `store restore` draws a new one. A node whose id most nodes lack sets its data aside.
- **Disks that are all rolled back by hand** keep their id. So a store that starts from cold takes its next Raft terms from
  the median of its nodes' clocks, and what it then confirms outranks every later backup. If the clocks would let one disk
  overrule most, the nodes wait for you.
- **Damage is looked for.** Checksums are verified, and replicas compared with their peers', at each start and while a node
  runs. A node with a damaged replica stops, and copies everything as an empty one does. So a damaged or empty node cannot outvote a whole one.
- **No read is answered from a replica that is behind.** A client also reads from a leader only within a second of having seen it commit.
- **Nothing is thrown away.** A copy that is set aside is deleted only once the store or the archive has all of it.

## How failures are noticed, and the budgets for reacting

A pod sends its cell's schedulers a status five times a second, and each judges for itself (`scheduler/state/health.py`).
After five idle seconds a pod *rests*: it reports once a second until it gets work. None rests while it reports to a scheduler of 0.3.1.

| A pod | Then |
|---|---|
| Loses its connection, or restarts | Its streams fail over |
| Has a status 100 ms overdue | It gets no work until it is heard, and its streams are *hedged* |
| Rests, and is silent for 1.8 s, or for 100 ms after it is offered work | It gets no work until it is heard, and the offer goes elsewhere. From another region, six round trips are added |
| Keeps stalling, or lets its streams fall 550 ms behind a pace of 1.4 times the TPOT SLO | It is *ejected* |
| Reports, but answers no offer | It gets no work until it answers |

**A hedge** is a failover that leaves the first attempt running. Whichever delivers the next token keeps the stream, so a false
alarm costs only some prefill.

**An ejected pod** gets no work, and its streams migrate with their KV cache. `lanternfall status` says why. It returns after 5 s,
which doubles with each ejection up to 80 s. The controller does not replace it.

Moving streams only adds work when the cause is load, so each pod is judged against its neighbours. Where several are late, up to
1 s of silence is allowed. A pod is ejected only while half of its neighbours are well, and never if it is the region's last decode pod.

Every reaction to a failure adds load when there is least room for it. So each one that rests on a suspicion has a budget.

| Reaction | Budget | Beyond it |
|---|---|---|
| Hedging a silent pod's streams | A third of the open streams. A real loss is refunded, and a false alarm empties it | They are hedged after a second of silence |
| Hedging an overdue stream whose pod seems well | 5% of open streams, and of requests | It waits about 0.5 s |
| An ejection | Two in 10 s, and a fifth of the region | The pod stays in service |
| Telling streams to leave a slow scheduler | 100 a second for each healthy neighbour, and at least 300. All its open streams may leave once, and after that 1% of requests | They stay, and only new requests are sent away |

Streams that find no room to recover ask again less often the more of them there are, but each about once a second or more. A pod first runs those
whose deadlines are near, in the order in which they are needed. Among those, one that must miss its deadline goes last.

## When each kind of request becomes final

| A request that | Becomes final |
|---|---|
| Cannot be resumed and has ended, or completed on simulated engines | In one to three seconds. A look-up waits for that |
| Cannot be resumed, has an `X-Call-Key`, and did not complete | About 5 s after its deadline, since it is waived if another try completes by then |
| Is resumable, and completed on a real engine | After about 35 s, since a rival resume may come for 30 s |
| Is resumable, and failed or was cancelled | About 5 s after its deadline, or after a day if that is sooner. Without `max_tokens` or `X-Deadline-Ms`, that is hours away |
| Has a rival reply, or lost a connection with a scheduler that has since restarted | About 5 s after its deadline and that restart, with `usage_in_doubt` |
| Has an `X-Call-Key`, and completed just as a region was cut off | Within about 20 s |
| Was completed by a resume, while its only record of acceptance is in a region that is cut off | Once that region is back |
| Waits for a scheduler that stays away | Six hours later, with `usage_in_doubt` |
| Waits for a trio of recorders that is silent | Once the trio is back, or is retired |
| Is resumable and unfinished, and two recorders of a trio lost their disks or the store was restored | Within 15 s of its deadline, once all recorders are back, as `unknown` |

While the store is away, nothing becomes final, and a look-up of a request that might already be final gets `503`
(`ledger_unavailable`). That is any request that has ended or is resumable. If it began during the outage, the body can have
`last_known` beside `error`, with its status and usage but no cache hit. A request that cannot be resumed has that once it has
ended. A resumable one has it once it has completed, if no region is cut off.

## Each argument in brief

**Why.** A pod decodes only from KV cache that it holds, and uses a block that has moved only when all its layers have arrived and matched their
checksums. So a stale prefix index can cost time, but causes no wrong token, failed request or false hit.

**Why.** A scheduler releases a token only at exactly the stream's next position. A resume carries a signed digest of what the client has, and
ends with `resume_mismatch` unless the reply matches it.

**Why.** A timer turns any silence into [a failover](../docs/failures.md), and a stream keeps trying until [shortly before its deadline](../docs/api.md#heartbeats-and-deadlines).
None of this needs the store, the controller or a gate, so both sides of a partition go on serving.

**Why.** The `200` is sent only after each pod has reserved memory and time, and the gate has granted any transfer. New work
leaves headroom that only recoveries may use, and recoveries go first.

**Why.** Each has one owner, which checks and reserves in one step. Every reservation expires, so after faults an idle fleet holds nothing.

**Why.** A request's regions travel with its content. The planner keeps to them, each pod checks them again, and the runtime withholds any message that would still leave.

**Why.** Two [recorders](../docs/records.md) sync a request before its `200`, and a resume before its first token. Two of its region, and one of
another, sync a completion before the client hears of it. Any other outcome waits until the recorders prove that no further resume was served.

**Why.** A write is confirmed once a majority has synced it. No disk can prove that it has lost nothing, so a node that starts
[does not vote](why-the-promises-hold.md#what-the-store-has-confirmed-is-kept) until its peers show that its vote cannot lose a write.
