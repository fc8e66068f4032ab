# Reshaping the code

## The problem

The architecture was sound, but it was hard to enter. Half of the product's modules had under 100 lines, so one request ran code in
84 files. The glossary had 78 rows of words that nobody else uses, and about 50 class names were defined more than once. The product was one
package with its own benchmarks and planted bugs, so a deployment installed matplotlib and HiGHS.

## What was done

| | Before | After |
|---|--:|--:|
| Product: lines | 32,826 | 33,030 |
| Product: modules | 257 | 116 |
| Product: modules under 100 lines | 126 | 11 |
| Product: modules over 550 lines | 1 | 1 |
| Product: longest module | 699 | 704 |
| Product: class names defined more than once | 30 | 0 |
| Files on one request's way | 84 | 45 |
| Lab: lines | 15,256 | 15,344 |
| Lab: modules | 144 | 131 |

Lines are Python, comments included. Modules leave out `__init__.py` and `__main__.py`. The product before is whatever stayed in it. The
request is one that is prefilled on one fake vLLM server and decoded on another, in one process, so the sockets between nodes are not counted.
It was traced with `sys.setprofile`, leaving out functions that also run while the cluster is idle. With those, the count is 89 before and 49 after.

The work is four commits, none of which changes behaviour: the moves, the identifiers, the words in comments, and the merges. The moves
come first, so `git log --follow` reaches each merged module's main part. For the other parts, use `git log -C` or `git blame -C`.

## How

By hand, one folder at a time, the work would have blocked every other change for as long as it took. So it was a script that turned any commit
into the new shape in about a minute, from a map of modules, a table of names, and a new opening docstring for each merged module. It was rehearsed on
the moving branch, and run once. It is of no further use, so it is not kept.

Names were replaced on tokens, by rules with a scope, because *slice*, *order*, *port*, *view* and *leg* each had several meanings. The script
refused a name that met another in the same function, class or base class, and any change to a command's options or to a stored field.

## The check

These gave byte-identical `--json` results before and after (simulated):

| `lanternfall sim` with | Requests | Good | Failovers |
|---|--:|--:|--:|
| `--fleet lanternfall --scale 0.02 --workload outages --load 0.7 --warmup 10 --seconds 60 --seed 1` | 21,192 | 21,141 | 370 |
| `--fleet servers-tiered --scale 0.005 --workload outages --load 0.7 --warmup 10 --seconds 60 --seed 2` | 5,298 | 5,226 | 263 |
| `--fleet laptop --workload preemption --seed 3` | 24,979 | 23,167 | 3,091 |
| `--fleet laptop --workload peak --sizer dpp --load 0.5 --warmup 10 --seconds 120 --seed 4` | 28,631 | 28,631 | 0 |
| `--fleet servers --scale 0.005 --workload outages --policy mooncake --load 0.5 --warmup 10 --seconds 40 --seed 5` | 2,498 | 2,497 | 72 |

Seeds 0 to 39 of `lanternfall campaign` gave the same count of every kind of message, fault and outcome, and so did the total of seeds 100 to 119.
Every command has the same options. `make bench` was not timed as part of this check.

## What it cost, and what went wrong

- **A message's tag is its class's name, and a link charges for every byte.** Renaming `Slice` would have moved seeded results. Renamed messages
  therefore declare their old tag, and three stored fields keep their old names by `rename`. Both can go when the wire version next changes.
- **The type checker cannot see a path.** The first rehearsal passed `mypy --strict` and could load no built-in fleet, because the loader looked for
  them beside its own file. Names in strings (`getattr`, `monkeypatch`, `__slots__`) needed rules of their own for the same reason.
- **A table of words cannot read.** *Strand* became "relay shard" where it was a verb. In comments, only words with one meaning in their folder were replaced.
- **Some planned merges made import cycles.** The tokenizer and the chat templates needed each other, and so did a pod's job and its
  remote sender. One class moved to break each, and elsewhere the map gave way. That, and this release's new code, is why there are more than the 110 modules that were the aim.
- **`client.py` is still over 550 lines.** As a package, it would make the simulator and the load generator import the `openai` SDK to get its retry rules.
- A log line's `logger` field is its module's name, so it changed with the modules.

## The old words

The rest of the journal keeps the words and file names of its time. [Its first page](README.md) has a table of them.

## One request, call by call

```mermaid
sequenceDiagram
    participant C as Client
    participant S as Scheduler
    participant D as Decode pod
    participant P as Prefill pod
    C->>S: POST /v1/chat/completions
    Note over S: 1. Tokenise, and hash the blocks<br/>2. Choose the cheapest plan
    S->>D: 3. Offer
    Note over D: Reserve memory
    D->>P: Offer
    Note over P: Pin the cached prefix,<br/>and reserve memory and time
    P-->>D: Granted
    D-->>S: Granted
    S-->>C: 200 OK
    Note over P: 4. Prefill, in chunks
    P->>D: KV cache, whole or layer by layer
    loop Until the reply ends
        D-->>S: 5. Tokens, with their positions
        S-->>C: 6. Server-sent events
    end
    D->>P: 7. The reply's KV cache, for the next turn
    P-->>S: KV events
```

To follow that in the code, read these in order:

| Step | File | Start at |
|--:|---|---|
| 1 | `api/http/connection.py` | `HttpConnection.on_headers_complete` |
| | `api/http/admission.py` | `AdmissionQueue.route`, and then `AdmissionQueue.serve_next` |
| | `api/server.py` | `ApiServer._route`, and then `ApiServer._complete` |
| | `api/intake.py` | `Preprocessor.parse` |
| | `api/reply/delivery.py` | `OutputProcessor.begin`, which submits to the core through `api/reply/limits.py` |
| 2 | `scheduler/scheduler.py` | `Scheduler.submit` |
| | `scheduler/admission/waiting.py` | `WaitingRoom.admit` |
| | `scheduler/dispatcher.py` | `Dispatcher.place` |
| | `scheduler/routing/offers.py` | `Offers.make` |
| | `scheduler/routing/planner.py` | `JointPlanner.plan`, which ranks by price what `scheduler/routing/search.py` finds |
| 3 | `pod/jobs.py` | `Jobs.on_offer`. `pod/agent.py` lists every message that a pod handles |
| | `scheduler/dispatcher.py` | `Dispatcher.on_granted` |
| 4 | `pod/prefill.py` | `PrefillScheduler.enqueue` |
| | `pod/kv_transfer.py` | `KvSender.send_layer` |
| 5 | `pod/decode.py` | `DecodeStreams.start`, and then `DecodeStreams._tick` |
| 6 | `scheduler/streams/sequencer.py` | `FrameBatcher.add`, and then `TokenSequencer.release` |
| | `api/reply/delivery.py` | `OutputProcessor.deliver`, where `native/events.py` writes plain text directly |
| | `api/reply/stream.py` | `ResponseStream.take`, for everything else |
| 7 | `api/reply/outcome.py` | `Outcome.complete`, which hands the record to `records/writer.py` |
