# A declared identity

## The problem

Nothing said which weights a fleet of real engines should have, so the code worked it out in two ways.

- **Schedulers elected the model** that had been served for longest. Every status and offer carried a fingerprint of
  logprobs and an age. The verdict was the scheduler's alone, so a pod with the wrong model answered `/health` with `200`,
  and a rolling update would have passed its readiness probe.
- **Pods watched for weights and adapters being loaded under a running reply.** Tokens waited for reads of the engine's
  metrics, and for a few of an adapter's logprobs. [That](bugs/bug-w3-another-model-was-spliced-in.md) cost 22% of the
  throughput on an engine with development routes, stalled adapters' streams for up to 64 s, and still let some loads through.

Logprobs also cannot show a change that is smaller than the engine's rounding, or most changes of RoPE scaling in half precision.

## Who says what the model is

| Option | Verdict |
|---|---|
| The fleet file must declare the digests | Exact, but every existing fleet file would stop working, and a pod on another machine than its engine cannot check them. They are optional, and decide when given |
| No fleet-wide model: only bind each stream to its first pod's | No splice, but a wrong engine would answer new requests under the fleet's name |
| A record in the store that lapses when no node that read it is a member | Keeps "stop everything to change the model". But member lists are also empty after a store outage, and a waiting wrong engine would then take over. It is an election again |
| **A record in the store for each revision, written once by compare-and-set** | Chosen. Each pod reaches its own verdict, so its `/health` is true |

These were argued, and only the last was built. Three things had to be added to it.

- **Restarting `up` with new weights has always worked,** so `up` on one machine passes its start time to its pods, and they
  replace an older record of a model that declares nothing. On several machines it does not: one machine's restart would
  replace the model under the others. Separate nodes need a new `revision`, which is the one upgrade step.
- **A pod keeps a copy on its disk,** or it could not restart while the store is away. It reads the store every 20 s on average,
  which is 430 reads a second for 8,640 pods, and writes its copy back if the record is gone.
- **Safety does not rest on the store.** A wrong engine can make a new record in the seconds after every store disk is lost. So
  each record has a random id, which offers, requests and cache salts carry, and records have a rank in which the older wins.

## What the files show

The digest of the weights is what closes the gap that rounding leaves. Two first thoughts were wrong.

- **Digesting whatever is at the engine's path.** On another machine that path may hold another copy, so it is read only for an
  engine on loopback, or when the URL names the folder. Hugging Face's cache is not searched, since no route shows which snapshot was loaded.
- **Digesting at every examination.** An operator who sees "other weights" copies the right files into place, and the pod would
  then accept an engine that still holds the wrong ones. So digests are kept for the life of the engine's process, and files whose
  `ctime` is later than its start are refused. `mtime` would not do, because `cp -p` and `rsync` keep it.

## Engines that can load weights

They are refused, by the name of the variable that enables the routes. Loading each adapter through the agent, under a private name,
would let runtime loading stay on, but needs a second slot for each adapter, and was not built. `?weights=fixed` is for engines that
have the routes for another reason, as the race between routers has for `/reset_prefix_cache`.

## What it costs

| Live, on three shared cores | Before | Now |
|---|--:|--:|
| The model's part of each status | 588 bytes | 193 |
| Its part of each offer | 588 bytes | 9 |
| A scheduler's wait after it first hears of an engine | 0.42 s | none |
| Reading 3 GiB of weights from the page cache, in three runs | | 1.7 to 1.9 s, or 1.3 GB/s a core |
| The same files after the engine restarts | | 1 to 3 ms |

On vLLM in bfloat16, a copy of the model with one bit of one weight flipped, and one with RoPE scaled by 1.0001, are both refused
(`tests/real/test_vllm_identity.py`). Putting the identity into cache salts at first made a restarted pod forget its engine's cache,
because it read the KV events before it knew the salts. Only the test on real vLLM showed that.

## What is left

A flag such as `--hf-overrides` shows in no file and no stock route, and a pod that cannot read the files has only logprobs. Both remain
known issues.
