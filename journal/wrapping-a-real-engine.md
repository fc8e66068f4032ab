# Wrapping a real engine

**Problem.** Our pod owns its cache block by block. vLLM offers a completions call and an opaque hand-off. Schedulers
should not need to know which they are talking to. All figures are live.

**Offers leave out a cached prefix, and vLLM wants the whole prompt.** Sending whole prompts to these pods would need a
second kind of offer, and would cost links the most where they are narrowest. Chosen: the pod keeps the tokens of the blocks
that it has announced, 512 bytes each. In a hand-off only the prefill pod has them, so it returns them with the engine's
`kv_transfer_params`.

**What to announce.** vLLM can publish its evictions, but over another socket, under its own hashes. A plain
least-recently-used mirror needs nothing from the engine. On two CPU servers it reported 36,864 cached tokens, and the
engines counted 36,864. Nothing was evicted in that run, so its error under memory pressure is unmeasured.

**One flag was not enough.** `transfers` promises fetches, layers, links and takeovers. NIXL gives one of those, so
`hands_off` says just that. We expected to test it only against our own door, but NIXL runs on CPU: 8 prompts were
parted, and the decode engine counted all 24,000 tokens as fetched.

**A model that can show a mistake.** With vLLM's dummy weights a reply held three distinct tokens, so a wrong failover
could pass. With our own random weights 198 to 200 of 200 are distinct, and all 8 replies of the kill test held parts of
characters, which the door used to spell as U+FFFD. Keeping decoder state would have put that state in every resume id.
Instead tokens are held back until their character is whole, as for stop strings.

**Wrong guess.** We expected bfloat16 to break exact failover. On one CPU server, 8 streams at a time, 32 of 32 replies
were continued exactly from their 50th token, in bfloat16 and in float32. That says nothing about GPU kernels.

**Under faults.** Four wrapping pods in front of four of our own doors, hand-off on, `peak` at 44 requests/s for 55 s.
Wrapping pods, schedulers and engines were each killed and paused, eight faults in all. Of 2,404 requests 2,307
completed exactly and 97 were refused; 356 resumed; none was wrong or lost, and no job was left behind. Only 1,642 were
good. A frozen engine was still given work until its 5 s health check timed out, so a pod now closes after 1 s
without an answer.
The same run on the later code, which had other changes too, gave 2,064 good and 38 refused, again with none wrong or lost.
