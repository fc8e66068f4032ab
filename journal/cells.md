# Cells, simulated before they are built

**Problem.** Every scheduler follows every pod. That takes 0.44 of a core at 8,640 servers, and more than a core at 34,560. *Cells* would divide a region's servers, each
with a few schedulers that follow only its own. They may cost at most 2% of goodput, and of hits.

**Result.** On chat, cells that are asked for their longest prefix cost nothing, and both hashes lose too many hits. On agents, two cells lost nothing either, but only once **a long context
waits for its own cell and does not spill.** With early spills they collapsed. Aggregators lose nothing on either traffic, but their cost still grows with the fleet.

## What was simulated

`python -m lanternfall_lab.studies.cells DESIGN` runs the product's cores on one region of 288 tiered servers and 8 schedulers, with noise and no shedding. Cells are 4 of 72.
Pods report only to their cell. The scheduler that a client reaches picks a cell, and hands the request over. A cell that has no plan, or is declined three times, *spills* it to the next, twice at most.

| Design | How it finds a cell |
|---|---|
| `pool` | It has no cells, as today |
| `aggregator` | It has none either. Schedulers get all pods' merged reports every 0.2 s |
| `prefix-hash` | By the hash of the first 2,048 tokens |
| `conversation-hash` | By the conversation's true identity, which is the best that a hash could do at keeping turns together |
| `ask+fetch` | It asks every cell for its longest prefix and occupancy, and takes the cheapest. That cell may fetch the prefix from another |
| `directory+fetch` | It looks the prompt up in a sharded directory, and asks only the cells named there and the emptiest |

Each figure is **one run, on seed 1**, with one model and no faults. Half a point of *good* is noise. Questions between schedulers are counted and delayed, but never lost. The directory is one
dictionary, occupancy is never stale, and relaying tokens costs 0.3 ms and no CPU. Aggregators do not judge pods' health. No cell of more than 72 servers was run.

**Chat:** `peak`, 60 s after 120 s, at load 0.96 (775 requests/s), which is about the pool's goodput. At 0.90 the pool was 99.79% good.

| Design | Good | Hits | Against the pool's hits | First token p50, p99, ms | Spills a request |
|---|--:|--:|--:|--:|--:|
| `pool` | 99.11% | 58.3% | | 621, 5,766 | |
| `aggregator` | 99.28% | 58.3% | 0.0% | 602, 5,537 | |
| `ask+fetch` | 99.78% | 58.9% | +1.0% | 613, 5,869 | 0.03 |
| `directory+fetch` | 99.42% | 58.0% | -0.4% | 646, 6,782 | 0.11 |
| `prefix-hash` | 98.04% | 56.5% | -3.1% | 668, 7,254 | 0.24 |
| `conversation-hash` | 96.58% | 54.9% | -5.9% | 664, 7,445 | 0.29 |

**Agents:** a trace of coding sessions, whose prompts average about 64,000 tokens and grow at each turn. They join over 400 s. 160 s were scored after 500 s (at 3,900 sessions, 280 after 520),
and long replies were cut to end 30 s after the trace. Each entry is good; hits. `prefix-hash` was not run.

| Design | 3,900 sessions, 112/s | 4,250, 126/s | 4,700, 139/s |
|---|--:|--:|--:|
| `pool` | 100.0%; 95.7% | 99.78%; 94.8% | 92.8%; 93.7% |
| `aggregator` | | 99.80%; 94.9% | |
| `ask+fetch` | 100.0%; 95.5% | **91.4%; 92.4%** | 85.8%; 91.9% |
| `directory+fetch` | | 92.8%; 92.6% | |
| `conversation-hash` | | 91.3%; 90.6% | |

At 126 a second, cells spilled 0.24 times a request, and spent 35% of lane time on
prefill, against 25%.

**The spills were the cause, and not the cells' size.** At that same load for each server, one pool of 72 was 99.71% good. On 144 servers:

| Design | Good | Hits | Spills a request | Lane time in prefill |
|---|--:|--:|--:|--:|
| `pool` | 99.80% | 94.9% | | 24% |
| `ask+fetch`, two cells, spilling early | 95.0% | 93.2% | 0.103 | 32% |
| The same, but a context that may wait for its holder does not spill | **99.93%** | **94.9%** | 0.008 | 24% |

We infer that each spill leaves a second copy, which pushes out a paused session. The study now has the patient rule. **Only that last row was run with it:** for the others, take `routing.can_wait` out of
`_SpillingPlanner`. Four cells, the directory, the hashes and chat should be run again with it. Goodput was compared at fixed loads, and not searched for. The pool's is between 126 and 139 a second.

**Wrong guesses.**

- We expected finding the cell to be the hard part for agents. All three ways failed at the same load, and the rule for leaving a cell mattered more.
- The first chat run of `ask+fetch` was 97.0% good with 16% of lanes idle. Schedulers added up the whole region's tenant usage, and compared it with one cell's lanes, so ordinary tenants looked like floods.
  Keeping usage within the cell cured it. **Usage and capacity must cover the same servers.**

## How load grows (computed)

Simulated, a scheduler got 4.8 statuses a second for each server that it followed: 1,390 in the pool and 348 in a cell. With agents it got 2,640 token frames a second in the pool, and 830 in a cell.
Applying a merged load was timed at 4 µs, ranking at 4 µs a pod, and looking up a prefix at 10 µs. **All else here is arithmetic.** It takes six regions, a scheduler for each 36 servers, 92 requests/s
and 1,600 streams at each, and 28% of servers decoding. A message costs 43 µs, which fits the live 0.44 of a core. Cells have 144 servers, so a region has 1, 10 and 40.

Each entry is a scheduler's messages a second; its cores for following the fleet and routing. Serving takes about 0.45 of a core more, at any size.

| Design | 864 servers | 8,640 | 34,560 | A pod's statuses a second |
|---|--:|--:|--:|---|
| One pool | 1,030; 0.04 | 9,070; 0.44 | 33,000; 1.77 | 19, 193, 773 |
| Aggregators | 340; 0.02 | 2,140; 0.20 | 5,310; 0.80 | 5 for each aggregator that it reports to |
| Cells, hashed | 1,030; 0.03 | 1,580; 0.05 | 2,870; 0.11 | 19 at any size |
| Cells, all asked | 1,030; 0.03 | 3,230; 0.13 | 10,040; 0.42 | 19 |
| Cells, three asked | 1,030; 0.03 | 2,130; 0.08 | 3,420; 0.13 | 19 |
| Cells, directory | 1,030; 0.03 | 2,750; 0.10 | 4,040; 0.16 | 19 |

With serving counted, a scheduler's CPU grows by about 1.1 at each step with three cells asked or a directory, and by 1.4 and then 1.9 with aggregators. Messages more than double at the first step, even so,
since a region of one cell asks nobody. Questions must be batched to avoid that. Tokens sent straight to the client's scheduler would be 200, 1,980 and 5,070 frames a second. The rows for cells have them relayed instead, in 20 batches a second each way to one scheduler of each cell.

## The design to build

1. **Cells of about 144 servers,** the size of a region at 864, so that statuses stay flat. Pack each model into the fewest. Send `NoRoom` only once a cached context has waited for its holder as it does today.
2. **Merge reports if cells must be larger.** It cost nothing here, and a merged load takes a tenth of a message's CPU, so a cell can be several times larger for the same cost.
3. **Ask** all of a model's cells while it has at most three in the region. Add the directory only beyond that. Do not hash.

| Message | From, to | Fields |
|---|---|---|
| `CellSummary` | A cell to its peer in each other cell, and to one follower in each other region, every 0.4 s | Cell, and for each model: servers, lanes, occupancy, price and a few light pods |
| `AskPrefix` | The client's scheduler to its peer in each cell | Request, model, block hashes |
| `Prefix` | Back, within 10 ms, or else counted as no prefix | Blocks, the holder's `Load`, occupancy |
| `Place` | To the best cell | The request, its time left, the tokens delivered, and the best holder if that is elsewhere |
| `Placed`, `NoRoom` | Back | The `Placement`; or a reason, after which the next cell is tried |
| `Relayed` | Back, batched | Token rows and endings. The client's scheduler still releases tokens by position, so a lost cell is a failover |
| `Cancel` | To the cell | The attempt |
| `Locate`, `Located`, `Note` | To and from the directory's shard for each anchor | An anchor, and a cell. The anchors are the hashes of the last three blocks at depths that are powers of two. Entries last 600 s, and are only hints |

A cell's cost is (prefill time + 0.1 s) × (1 + occupancy) × a random factor from 1 to 1.3. Prefill that a fetch would save counts a quarter. The chosen cell enters a holder from another cell as a closed pod,
with one key in its index for 2 s. The planner then uses it as a source with no change, and pods need none. A common system prompt is a hot anchor, which was not studied.

## Cells as they are built

| Setting | Effect |
|---|---|
| `cell_pods` in [the fleet file](../docs/fleet-file.md), by default 144 | A region has one cell for each this many pods, rounded down. It counts its starting pods, or half of `max_pods` if that is more |
| A region's `schedulers` | Each cell needs two, so a region with too few has fewer and larger cells. Give each cell of busy servers four, as the shipped fleets do, or six on cores that are slow or shared |

A node's name picks its cell. `us-east-pod-23` is in cell 3 of ten, and so is `us-east-scheduler-13`. A name that ends in no
number is hashed. Cells grow and shrink with their region. A new number of cells takes effect as nodes restart,
and nodes of both fleet files work together meanwhile.

Spread a region's clients over all of its schedulers, or more streams decode in other cells, which costs messages.

`lanternfall_scheduler_pods{known_by}` counts the pods in each row.

| `known_by` | Pods | What it hears |
|---|---|---|
| `reports` | Its own cell's | Each pod's status, five times a second, or once while it rests. It judges [their health](../docs/failures.md) |
| `digest` | The rest of its region | Each cell's KV events and loads, five times a second, or half as often past [8 cells](less-gossip.md) |
| `summary` | One cell of each other region, and up to 12 pods of each model that this cell lacks | Their loads, and the region's size and occupancy for each model, every 0.4 s |
| `hearsay` | Other remote pods that hold a prefix which this region has used | Their KV events, in the summary. Such a pod gets no work from here, but its neighbours fetch the prefix from it |

In a cell of 16 pods or more, the first scheduler by name is the *watcher*. It alone gets the statuses and summaries, and passes them on within 40 ms.
A scheduler that misses one asks its source directly, so nobody is elected. Each scheduler follows one scheduler of each other cell, and turns to another when that one fails or sees fewer pods.

**It is prefilled wherever its KV cache is, and decoded in its scheduler's cell.** Only the decode pod sends tokens, so a
scheduler's messages and connections stay within its cell. No scheduler relays tokens, so
[failover, resumes and records](../docs/guarantees.md) work exactly as in a region of one cell.

- Five times a second, a scheduler draws some of the other cells' lightest pods. They compete with its own for cold prefills,
  which evens out the cells' loads.
- A stream decodes in another cell when its own has no room, or when that is the quickest way to recover it. A rack, or an
  engine that cannot transfer KV cache, decodes what it prefilled, in any cell.
- A few servers cannot be divided well between prefill and decode. So where cells have fewer than 24 pods of a model,
  neighbouring cells share one decode pool for it.

| Trouble | What happens |
|---|---|
| One of its schedulers dies | Its clients resume at any other. If it was the watcher, the others hear the pods directly within 0.3 s, and the next takes over |
| All of its schedulers die | Its pods report to the other cells, spread evenly, and are in use again within 2 s. They go back when a scheduler does. This needs neither the store nor the controller |
| All of its schedulers freeze, or are cut off | The same, within 12 s. Meanwhile its pods get no new work, and running streams go on |
| Its schedulers are cut off from one of another cell | After 12 s, that scheduler asks up to 288 such pods to report to it as well |
| All of its pods are lost | Its streams fail over to other cells, where its schedulers also place new requests |

Those times are simulated, and `tests/scheduler/test_several_cells.py` and `test_watchers.py` hold the code to them.
