# An attempt that is only slow

**The problem.** A pause of 1.6 s in a bfloat16 vLLM ended sampled requests with `resume_mismatch`, unstreamed ones too, though the engine alone completed them all.
A scheduler cancelled any attempt that was a second overdue, and had the reply made again. That is harmless on an engine that repeats itself, and all our tests used one.
Live, on a six-layer model in bfloat16, 3 of 3 replies changed when the same request and seed were sent in another batch.

| Option | What became of it |
|---|---|
| Wait longer before failing over | Not built. It only moves the cliff, and makes every real failure cost longer |
| On a mismatch, go on from the delivered tokens with fresh random numbers | Not built. It always finishes, and is a fair sample, but it is not what any undisturbed engine gives for that seed, and the client could not tell |
| **Race the overdue attempt, and keep it until a successor has matched** | Built, from the hedge that already served silent pods |
| Hold an unstreamed reply at its pod, so that every attempt is a fresh one | Not built. Schedulers match stop strings, and time pods by their tokens |
| **Start afresh on a mismatch, if the client has nothing** | Built. If the first attempt is still alive it gets about four seconds first, since it is usually far ahead |

**Result** (live, one engine, six sampled requests, four pauses of 1.6 s): all 24 complete. `tests/engine/vllm/test_slow_engines.py` has the stories on a fake that never
repeats itself, with one engine and with two. Of its first 19 cases, 18 fail on the code before.

**The cause had relatives,** each another way to stop an attempt that the engine would have finished:

- A pod expired a prompt that had waited too long in the engine's queue, and the next attempt went to the back of it.
- A pod stopped the streams of a scheduler that had been silent for 5 s.
- A pod stopped a reply that outgrew its memory, where vLLM would have preempted it and carried on. That is now left to the engine if all its memory is declared.
  Not on a CPU: a preempted request is prefilled again, and a split prefill of a seeded request [kills that build](the-engines-own-answer.md). We did not try it.
- If a reply's last frame was lost, it was made again, though its pod still had it. The pod is now asked.
- A hedge ignored an ending that came without a token.
- When a successor's pod went silent, the hedge took that pod for the first attempt's prefill pod, and gave the first up. The single stories missed this. Thirty-two requests under random
  pauses of both engines and pods, with 3% of messages lost, found it at once: 13 ended with `resume_mismatch` in one run. After the fix, none did on 40 seeds.

**What it costs.** A sampled stream whose machine vanishes without a sign now waits up to 2 minutes for its error, where it took seconds. While an engine is paused,
each of its streams has another attempt started after 1, 2, 4 and up to every 16 s. A dead scheduler's sampled streams run to their ends.
