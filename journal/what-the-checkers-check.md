# What the checkers check

[The docs](../docs/development.md#the-campaign) say how to run the campaign and the audit. This entry says what each one draws, what it
counts as a breach and what it excuses. [the-fault-campaign](the-fault-campaign.md), [the-campaign-through-the-api](the-campaign-through-the-api.md) and
[checkers-tightened](checkers-tightened.md) say how they came to be so.

## The campaign

    lanternfall campaign --seeds 10000             # about 0.4 CPU-seconds a seed
    lanternfall campaign --seeds 1000 --api        # through the API and the records; about 2 CPU-seconds a seed
    lanternfall campaign --seeds 400 --hostile     # forged messages too; only crashes and hangs count

The campaign fuzzes the cores in the simulator. Each seed draws a small, unusual fleet with drifting clocks, awkward traffic,
and 20 s of faults: every kind of event on every role, cuts between two nodes, and messages that are
lost, late or repeated. In half of the seeds some faults never heal. It then looks for these, and a failure prints the command that replays it:

| Breach | What it is |
|---|---|
| `wrong`, `lost` | A reply that is not the reference's; no ending by the deadline |
| `failed` | An accepted stream was refused or ended early, or ran out of time although it had ample after the last fault |
| `untrue` | A `cached_tokens` that no attempt of that request had |
| `escaped` | A message took bound content outside its geography, or a hint pointed there |
| `stuck` | Once the fleet is idle, a small request is not served within 30 s |
| `leaked`, `crashed` | Anything that a running node still holds; an exception or a hang |
| `over` | A limit is exceeded, by a recount of each pod's data four times a second, and a meter on each link |

Policies with a planted bug show that each check can fail: `dropped-layer-unverified`, `any-model`, `no-positions`, `no-deadlines`,
`no-failover`, `failover-abroad`, `shared-blocks`, `overbooked-memory` and `no-expiry`.

| `--seed` from | Also draws |
|--:|---|
| 100,000,000 | Several models, in half of the seeds |
| 200,000,000 | The same. With `--api`, also calls with several prompts, hidden reasoning, deferred work, short deadlines and changes of trios |
| 240,000,000 | The same. With `--api`, some end with a trimmed log, a restore, or the loss of every recorder's disk |
| 290,000,000, with `--api` | As 240,000,000, and most regions have gates that only record |
| 310,000,000, with `--api` | As 260,000,000. In even seeds the log first works two minutes after the start, and in odd ones it goes while every recorder's disk is full |
| 380,000,000, with `--api` | One pod has most of each prompt, and prefill is slow, so a request's attempts have different cache hits |
| 300,000,000, the default | The same. Four seeds in five also have geos, with bound tenants and requests |
| 700,000,000 | The same, with pools, prices that move, and `dpp` in five seeds of seven. No KV cache may pass between unlike pods, and no reserved pod may be retired. With `--api`, engines that hand off are in two reserved pools |
| 800,000,000 | The same. With `--api`, streams with several prompts are resumed too |
| 5,000,000 | Regions of several cells, and faults that strike whole cells |
| 9,000,000 | Long conversations |
| 11,000,000 | More models than pods, so that rare ones take turns |
| 21,000,000 | The same, with every rare model's requests bound to one region |
| 6,000,000, with `--api` | Floods of two to ten times what schedulers can read |
| 8,000,000, with `--api` | Calls to Responses and Messages |
| 12,000,000, with `--api` | Streams that move off draining real engines |
| 16,000,000, with `--api` | Engines with Mamba layers, or that ignore a chat's token ids |
| 70,000,000, with `--api` | Replies that are continued, where all or some engines have the plugin. From 70,500,000, a proxy also swaps an engine for another model and back |
| 18,000,000, with `--api` | Long replies, whose clients hang up at each of the last four tokens and resume, with their text or without |
| 14,000,000, with `--api` | A scheduler that hands over its port |

### Through the API

With `--api`, each seed runs real API servers, recorders, settlers and engine adapters in virtual time. Only the engines,
the store, the disks and the wires are stand-ins. Clients speak HTTP: they hang up, resume from any event, repeat calls and
look their requests up. Meanwhile nodes are killed, paused, drained and cut off, the store stops, a clock goes wrong by
hours, and disks fill, stall or come back empty or old. These are breaches too:

| Breach | What it is |
|---|---|
| `changed`, `untrue` | A final answer changed; an answer contradicts what its client received, or bills tokens that no engine made |
| `doubt`, `unsettled` | An answer is in doubt though nothing of that request was lost; it is not final 12 s after its deadline |
| `usage` | A tenant's exported totals are not the sums of its final answers |
| `billed` | A call is billed twice, or for more tokens than were written to it, or for fewer than its client read |

A fault excuses only the requests that it touched, and only as far as the limits of the request log and
of real engines go. `lab/lanternfall_lab/fuzz/api/excuses.py` has the conditions. Two more cases pass:

- If two recorders of a trio restart on bad disks, a resume without `X-Is-Latest` may time out, and resumable requests may be in doubt. Both are known issues.
- After a fault, a client that goes back after `X-Is-Latest`, which the API forbids, and sends no `X-Sent-Before`, may get `resume_mismatch` for a request that completes.

## The audit

Neither campaign runs sockets or the real store. `tools/audit` checks a live cluster from outside, with its own reference tokens and its own client.

    .venv/bin/python -m tools.audit            # starts `up`, and loads it for 600 s with a fault every 10 s
    .venv/bin/python -m tools.audit --cluster cluster.json --no-faults --outside-faults faults.txt    # yours

It tries the API's edge cases, overloads the fleet, and then records clients that resume, rewind and hang up while nodes
fail. It judges that record, the look-ups and the usage totals against the promises. The last line is the verdict.

Only a cause on record excuses anything: a fault that the audit made, one that you list in `--outside-faults`, or time in
which the kernel kept a scheduler or the auditor from a core. On your own cluster, keep faults well short of `--deadline`,
and use a new `--seed` for each run. The audit takes each pod's word for its memory, can tell that a cache hit is too low only on the calm cluster,
and looks for leaks only in a run of 600 s or more.

| Command | What it checks |
|---|---|
| `python -m tools.audit.store` | Every write and read, while store nodes are killed, frozen, cut off, wiped, restored and damaged |
| `python -m tools.audit.sdks` | The stock SDK and the shipped client, directly and behind Envoy and nginx, while nodes fail |
| `python -m tools.audit.doors` | Security: tenants' privacy and limits, every port's bounds, and secrets in logs and traces |
| `python -m tools.audit.residency` | Every byte that crosses a link, for bound content, while one and then all regions inside are lost |
| `python -m tools.audit.readers` | Clients that stall or reset their connections |
| `python -m tools.audit.tenants` | Hostile callers beside an honest tenant, who must stay 99% good |

## Running the campaign

    lanternfall campaign --seeds 10000             # the cores; about 0.4 CPU-seconds a seed
    lanternfall campaign --seeds 1000 --api        # also the API and the records; about 2 CPU-seconds a seed
    lanternfall campaign --seeds 400 --hostile     # forged messages too; only crashes and hangs count

Each seed draws a small fleet, traffic and faults, runs them in virtual time, and checks [every promise](../docs/guarantees.md). A failure prints the command that replays it.
`--seed` gives the first seed, which is 300,000,000 by default. With `--api`, seeds from 472,000,000 have images. Seeds from 700,000,000 have pools and moving prices. [The journal](what-the-checkers-check.md) says what other ranges draw, and what the checkers excuse.

## The audits, by subject

| Command | What it checks |
|---|---|
| `python -m tools.audit.store` | Every write and read, while store nodes and their disks fail |
| `python -m tools.audit.sdks` | The stock SDK and the shipped client, directly and behind Envoy and nginx |
| `python -m tools.audit.doors` | Tenants' privacy, every port's bounds, and secrets in logs and traces |
| `python -m tools.audit.residency` | Every byte that crosses a link, for [bound content](../docs/residency.md) |
| `python -m tools.audit.market` | Streams and `status`, while machines are taken back and prices rise or go wrong |
| `python -m tools.audit.readers` | Clients that stall or reset their connections |
| `python -m tools.audit.tenants` | Hostile callers beside an honest tenant |

## What proves a drill's events

[A drill](../docs/drills.md#phases) fails a phase that lacks this proof, or for which over a tenth of the pods that were asked did not say whether they decode.

| Phase | The proof |
|---|---|
| `flood-cold-prompts`, `flood-long-replies`, `flood-tiny-calls` | Each link's emulator shows the cut, early and late |
| `preemption`, `preemption-with-notice` | Each process is gone |
| `preemption-mid-transfer` | It had 80% of them, and KV cache that had partly arrived |
| `herding` | The emulator's reading, with what it carried |
| `stale-directory` | Counts of dropped blocks and late updates |
| `store-restart` | A new process |
| `cell-loss` | New processes |
| `cold-start` | New processes |
| `rolling-restart` | New processes, before the load ends or a later phase kills any |

Two more programs help to trace a drill. `python -m lanternfall_lab.studies.drill.time_table drill.json` shows where the time went: by step, by kind of process, and for the slowest tenth of the machines beside the rest.
During the load, `python -m lanternfall_lab.studies.drill.packets eth0` sorts what one machine sends by the kind of message.

## Why an error can be on record as completed

Two excuses let a client hear `resume_mismatch` for a request that is `completed`. Neither can be removed. In the first, the reply was written whole, its verdict may be final, and the resume comes after its copies are gone. No engine can make it again, and a final answer cannot change. In the second, a client that does not count its tries goes back to an earlier event. Its messages are then the same as those of a client whose old try was delayed on the way, and who reads the completed reply. One record must serve both, and a reply that was received whole must be `completed`. Each such error says `request_status: unknown`.
