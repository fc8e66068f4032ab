# Rolling upgrades

**The problem.** No release could serve beside another, and the only test of that raised a version number. `up` forks its nodes, so they could never have new code.

## What must be frozen

We expected that to be the messages. But nodes also share the published fleet, settings, records and checkpoints, and the fleet's types refused unknown keys. So any release that added a key
would have stopped its neighbour from starting.

| Option | Result |
|---|---|
| Leave defaults out when publishing | A retuned default would make neighbours read one fleet differently, in silence. Not built |
| **Types skip unknown keys, and files are checked as they are read** | An older node ignores a new key, so the docs say to wait. Chosen |

A new key also changes the fleet's digest, by which `up` recognises its publications, so a roll keeps the old digest. The snapshots now list bounds, since a wider one breaks an older
decoder. The rule that compares them is itself tested against real decoding. It cannot see changes of meaning, the text of event ids, or types that its list of roots leaves out.

## New code under `up`

| Option | Result |
|---|---|
| Start each node as a new interpreter | It loses [what forking gains](forking-nodes-from-the-supervisor.md), and the supervisor stays old. Not built |
| A second supervisor takes the nodes | They die with their parent. Not built |
| `roll` names the program to run | The operator's key would then run any program. Not built |
| **The supervisor runs its own command line again, by `exec`** | It keeps its pid, children and lock. Chosen |

The trial before the `exec` imports the release, reads the inheritance and loads the tokenizers. It adopts nothing, so a bug in adoption still stops the machine. The test with two builds found one.

## Results (live)

The later build adds a field to nearly every struct of both snapshots, sends a new kind of message, and raises the version. `laptop` was rolled forwards and back on three cores, under 10 requests a
second from the stock SDK with no retries. Link emulators are not restarted.

| Run | Requests | Errors | Good | Longest gap | Bill |
|---|--:|--:|--:|--:|---|
| First | 2,303 | 0 | 100% | 0.29 s | exact |
| With the store's wait fixed | 2,338 | 0 | 100% | 0.25 s | exact |
| Two supervisors on one host, two regions, TLS, forwards only, starved cores | 617 | 0 | 99.4% | | not checked |

The first run looked perfect, but its times showed three store nodes restarted within 1.2 s, and the next node then waiting 29 s for the store. `roll` had taken a new pid and an answer for health.
It now waits until a store node greets clients and confirms a write, which takes 7 to 10 s.

## A roll under load

`python -m tests.cluster.test_roll` rolls `laptop` to another build and back, in two minutes each way. In one live run on three cores, with
simulated pods, all 2,338 requests of a stock SDK with no retries were exact and good, and the bill matched.

## What `migrate` does to old records

- It copies about 12,000 requests a second, and may be killed and run again. No request is billed twice.
- Final answers stay as they were. One that would have stayed `unknown` becomes final, with `usage_in_doubt`.
- Old records name no tenant or model. A request counts under `(unknown)` if its tenant has left the fleet, and so does its model if
  the fleet has adapters.
- Nothing is deleted. A scheduler's old files move to `ledger.migrated`, which you may delete.
