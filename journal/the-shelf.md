# The shelf: real KV cache across regions

## The problem

On real engines KV cache never left its region, and was never sent by layer. NIXL, Mooncake and LMCache take no send credits from a gate, so none can keep a link
within its share. All figures here are *live*, on vLLM 0.32's CPU build, with one shared core of an EPYC for each engine. No GPU was tried.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who copies? | A connector of ours, with `index_select` and `index_copy_` on the engine's own stream | A secondary tier under vLLM's offloading has asynchronous copies and tensor parallelism. But it has no layer hooks, offloads every request, refuses the CPU build, and keys blocks by a salt that differs between pods. It was read, not built |
| How does a pod reach the bytes? | Files in a private folder of shared memory | A route on the API server would work from another machine, but is a port to guard, and puts gigabytes through the loop that writes tokens. Fixed slots need an allocator that two processes agree on |
| How does an engine load? | As vLLM's asynchronous kind, all or nothing | A synchronous load is in the prefix cache before it has happened, so an abort could leave garbage there. Loading only the good blocks would hide a recompute from the look-up |
| What stamps a block? | A hash of the layout, the tenant's domain and the tokens | vLLM's own block hash covers the salt, which ends with each pod's era |
| What is sent? | A byte stream, cut exactly at each credit | Whole chunks, as when simulated, would pass a small credit with one large record |
| The last, partly filled block? | The receiver computes it | Its unused part holds whatever another tenant left there |

The pod's `Export` is the stream's last record. It is written only after every request has passed the checks of identity and era, so layers can leave early and still be disowned.

## A probe measures TCP, and not the link

Everything passed on the emulated link, which is a proxy on loopback and so hides TCP's window. Then the pods' and gates' connections were put through a TUN device, with
150 ms and 2 Gb/s, under BBR. **The gate read 5 Mb/s, and the planner never used the link.** A 40 KB probe took 70 ms because its connection had never been asked for more, so the
next probe was no larger. `tcp_slow_start_after_idle = 0` changed nothing. CUBIC could not be selected on that machine.

So with `kv_crosses_regions` a gate assumes the share, and believes only transfers (`link/throughput.py`). The cost is that a collapse is found by losing one transfer.
These are seconds to the first token over that device, for 145 MB and a prefill of 2 s, in one run each:

| Design | New connections | Later transfers |
|---|---|---|
| Probes | Never used: 3.5 to 4.2, recomputed | |
| Transfers, on one connection | Revoked: 7.5 | 7.8, 8.2 |
| 2 MiB parcels, filling one connection after another; late after 10 round trips | Revoked: 7.1 | 3.5, 2.9 |
| **1 MiB parcels, on the emptiest of 32; late after 14,** since raised to 16 | 5.0 | 2.9, 3.2, 2.7 |

At first an estimate could fall only 16-fold at a time, and a 50-fold collapse then cost two transfers.

Later the real test of that collapse lost a second transfer again, in one run of four. A parcel then took 1.25 s, and the gate judged each half second by itself. So it read either next to nothing or 2.5 times the truth,
and kept whichever came last. Now a period in which nothing arrives is counted with the next. In virtual time, the highest reading after the first fell from 2.5 to 1.2 times the truth, and from 5.0 to 1.2 after a 100-fold collapse.
Readings that are far too low remain, and cost only recomputes until they fade.

## The first token

The aim was 15% over the longer of the prefill and the wire time. The wire time is at the gate's pace, which is under 60% of the share. The model has 24 layers and 24 KB a token, and the prompt 6,000 tokens.
With a narrow MLP, so that the prefill takes 2 s:

| Step | Ratio, when the prefill is the longer |
|---|--:|
| First version | 1.64 to 1.87 |
| Chunks of up to a tenth of the TTFT SLO, and one copy less at each end | 1.22 to 1.32 |

The pod had cut the prompt into 23 requests, which alone took the engine from 1.8 s to 2.6 s or more. The copies gained about 0.1 s. What remains is fixed: 0.25 s for saving on the engine's only core,
0.08 s for the load, 0.11 s for the last block, and 0.1 s of round trips. So the aim is missed for a prefill of 2 s, and met when the wire or a longer prefill dominates.

With the wide MLP, the same prefill with no pod took from 5 to 10 s, in different processes, for a reason that was not traced. So the study also reads the engine's own count for the timed request, which includes the saving.
Against that count the ratio was 1.07 to 1.08 in six runs. In another process, against its one prefill of 5 s with no pod, six runs gave 1.19 to 1.54.

The first study reported 1.21 on a slow link. Its own long prefill had made the pod examine its engine again, which took 2 s.

### A trace of the short prefill

A later trace timed each step of the case that misses, with the door. These are milliseconds, in typical requests of three runs of the study:

| Step | At first | Now |
|---|--:|--:|
| The offer reaches the sender, and the last bytes the receiver: one round trip | 68 | 70 |
| The sender checksums and writes, on its only core | 130 | 130 to 170 |
| The sender computes the last, partly filled block, which is never sent | About 70, by its share of the work | 0 |
| The receiver parses its request, and copies 145 MB | 55 to 65 | 70 to 95 |
| The receiver computes the last 112 tokens | 95 | 100 to 120 |

The third row was waste, and is gone. The machine was busier for the second column. Medians of the first token over the prefill with no pod were 2.31 over 1.88 s before (four requests), 2.61 over 2.17 s after (six), and 2.32 over 2.02 s
when the saving thread had a spare core (six). That is 23%, 20% and 15%. Single prefills vary by 10%, so the gain of that one change is within the noise, and **the aim is still missed on one core.**

What did not help:

- I expected the checksum to be most of the saving. It takes 38 ms, and writing to shared memory 70 to 110. `writev` was no quicker.
- The load is bound by memory. Mapping the file ahead, wider elements and a copy for each block all took 52 to 66 ms, against 71 to 80, so at most 1% of the first token.
- To send the partly filled block would move its work back to the sender, and still leave the receiver a step of 28 ms. That is reasoned, and was not built.

The round trip and the receiver's two steps are 12% by themselves. Two designs could hide them, and neither is built. The receiver could load each chunk as it arrives, which needs a proof of the sender's identity after every chunk.
Or the sender could choose the first token, which makes every such reply a continued one, and moves the wait to the second token.

## What a second model tried

All of it was on real vLLM, once, and gave no wrong token and no second over a link's share.

- **Through a cluster:** prompts on a block's border and a token to either side, several choices, seeds, and 24 overlapping requests with two salts, of which 8 hung up. Also a link that changed every 1.5 s, a paused sender,
  and a killed receiving pod and sending engine.
- **Straight to engines:** another precision, block size or adapter, and a file that was cut short, empty or gone. Each load failed and left nothing cached. 160 loads, of which 69 were cancelled, left no block held, even beside `OffloadingConnector`.
- **A full file system found a bug.** A failed save makes the pod examine its engine, and the trial of the shelf then failed too. Nothing examined the engine again, so the shelf stayed off, and a prefill pod stayed closed for good.
  Such a trial now expires after 30 s. A request that finds its sender's shelf full still waits 4 s for the save before it is computed again.

## Left out

- **Tensor parallelism,** which most large models need. Each worker would have to append its own records. Sliding windows and Mamba layers are refused too.
- A save stops its step for the copy from the device, which for a long cached prefix on a GPU may be tenths of a second.
- A revoked transfer's blocks are dropped, where a simulated pod keeps them.
- Compression and computing the head while the tail arrives were not built. A prototype gained 1.46 times from the first, but the gate must know a transfer's size before it exists.
- **`stream_interval` on stock engines** was built and taken out. With three tokens an event and steps of 45 ms (simulated, 90 streams, one run), 24 streams had a first gap over 250 ms, against none, and the longest was
  331 ms, against 231. A pod's early frames also assume a token each step. Its saving of CPU was not measured here.

## Host memory

A block stays in a pod's index until its copies in GPU and host memory have both gone. It is published as if in GPU memory, so no plan allows for its load. With a shelf this is off: vLLM lets a request
load through one connector only, so a transfer that began where host memory ends would fail.

## First tokens by model and share

`python -m lanternfall_lab.studies.layered_first_token [--mlp-width 128]` streams 145 MB, for 6,000 tokens, over an emulated link of 60 ms. Each engine has one shared core of an EPYC.
The wire time is at the gate's pace. Each row has three runs, the last two six, and no second was over the share.

| MLP | Share, Gb/s | Prefill, s | Wire, s | First token, s | Over the longer |
|---|--:|--:|--:|--:|--:|
| 4,096 | 0.2 | 6.2 | 11.1 | 11.4 to 11.7 | 3 to 5% |
| 4,096 | 2 | 6.2 to 6.9, with the saving | 1.0 | 6.7 to 7.4 | 7 to 8% |
| 128 | 0.4 | 2.0 | 4.9 | 5.2 to 5.4 | 6 to 9% |
| 128 | 2 | 2.0 to 2.4 | 1.0 | 2.5 to 2.7 | **12 to 35%,** and 20% between medians |
| 128, with `--spare-core` | 2 | 1.9 to 2.3 | 1.0 | 2.3 to 2.4 | 13 to 21%, and 15% between medians |

The second row is noisy: [the journal](the-shelf.md#the-first-token) has runs that were up to 54% over a prefill with no pod.
