# Native code and libraries

Four of the scheduler's C modules had been measured only in a bundle. Two held cryptography written by hand. We also posted traces and called Kubernetes
with code of our own, for reasons that nobody had measured. The rules were set first: a C module stays if it saves about 1% of a scheduler's CPU, and
a library's cryptography is used if it costs under 3%. A live scheduler spends about 3 ms on a request.

All figures are process CPU on one busy, shared machine, where the same loop varied by up to 1.5 times. None is from a live cluster, whose noise is larger than these effects.

## Each module alone

    python -m lanternfall_lab.studies.native_modules

| Module | How it was timed | In C, µs a request | In Python | Saved, of 3 ms | Verdict |
|---|---|--:|--:|--:|---|
| `events`, with ids | 70 events of 4 tokens, less the socket's write | 63 | 661 | 20% | Keep |
| `events`, without ids | The same | 7 | 414 | 14% | |
| `sieve` | In place, in a simulation | 23 | 154 | 4.3% | Keep |
| `buckets` | The same | 7 | 62 | 1.8% | Keep |
| `narrowing` | A prompt of 6,000 tokens | 4 | 46 | 1.4% | Keep, narrowly |
| `hashing` | The same | 16 | 36 at best, 54 in the median | 0.7–1.3% | **Deleted** |

The simulation is `peak` at load 0.7 on `lanternfall` at scale 0.05, for 15 s, with seed 1 and the default shedding. We had expected `narrowing` and `buckets` to go.
It is the packing that halves a waiting prompt's memory, and the twin packs as well, so `narrowing.c` stays for its CPU alone.

`decoding` and `mixing` serve the simulated engine. That same simulation took 16.3 and 17.7 s, against 21.4 and 19.8 s without the first, and 19.9 and 20.6 s without the second.
Each saves about a sixth, and both stay. `LANTERNFALL_PURE=NAME` turns one module off.

## Cryptography

| | By hand, µs a request | `hashlib` | Cost, of 3 ms |
|---|--:|--:|--:|
| SHA-256 of 46 blocks | 16 | 36–54 | 0.7–1.3% |
| BLAKE2s, twice for each of 70 events (all of `events`, in four alternating pairs) | 50–63 | 79–101 | 0.9–1.5% |

Together that is 1.6–2.8%, so both went, although scheduler CPU was already over its target. The second is paid only by streams that ask to be resumable.
The hand-written code is in the parent of the commit "Use libraries for hashes, traces and Kubernetes".

`events.c` now calls `hashlib.blake2s` straight from C, which costs about 0.25 µs more for each hash. Giving up the C for signed events would have cost 20%.
Copying a SHA-256 object that had already taken the key, or using a comprehension, made no difference that the noise would show. We did not try linking to OpenSSL, because then a machine
without its headers would lose all of `events.c`.

One piece is still ours: the [polynomial digest](a-digest-that-cannot-be-forged.md) of a reply's tokens. It must be continued from eight bytes in an event id, and `hashlib` cannot export a hash's state.

## Traces

[We had feared](observing-cheaply.md) that the exporter's thread would contend with token delivery. With a collector on loopback, one batch a second costs:

| Traces in the batch | Our own post, ms | OpenTelemetry's exporter |
|---|--:|--:|
| 2, as at 1% sampling | 0.3–0.4 | 1.2–1.5 |
| 25, which is the cap | 2.1–2.6 | 4.4–5.3 |

That is 0.1–0.3% of a core, and 2.4 MB more of imports, so we use the exporter. It brings compression and client certificates. Its encoding no longer yields between traces, so at the cap it
can hold the interpreter for a few milliseconds once a second; we did not measure that under load. Spans are still built after the request has ended, without the SDK's tracer.

Two of its defaults would have broken our promise that a bad collector costs only traces: it reads an answer of any length, and it goes on dialling a dead collector after a drain.
A test showed the second. A small `requests.Session` turns both off.

## Kubernetes

| Client | Memory to import, MB | CPU to import, s |
|---|--:|--:|
| kubernetes-asyncio | 41 | 0.30 |
| kr8s | 20 | 0.18 |
| lightkube | 6 | 0.07 |

lightkube also uses the HTTP and JSON libraries that we already have, and can keep objects as dictionaries, so a pod template loses no field. Only a controller with `--kubernetes` imports it.
It saved no lines: our five calls were already short. What we gain is that paths, paging and token rotation are somebody else's to keep right. It has met only the tests' API server, as had our own client.
