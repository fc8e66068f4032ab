# W3: An engine that came back with another model went on serving

**Status:** partly fixed

**Found by:** the outside review of 0.2.0

**How it showed.** 376 of an open reply's 400 tokens were another model's, and new requests got that model under the
fleet's name.

**Cause.** A pod adopted whatever its engine listed.

**Fix.** After every failure a pod identifies its engine: what it was started with, its logprobs for fixed prompts, its
defaults for sampling, and its vocabulary against the fleet's. No first token is used until it has. Schedulers keep to
the model that has been served for longest, and each offer carries that model and its age, so the memory survives
restarts. A pod that differs gets no work, and `status` says why.

Behind a proxy an engine can be replaced with no failed call. So no answer is used until the pod has read, after that
answer came, the engine's start time and its count of calls that load weights. No connection is kept, since an old
one may still lead to the old engine. Adapters are identified and
remembered as the model is. One that differs fails only its own requests, and changes the cache salts. vLLM's
metrics leave out the route that loads an adapter, so an engine that has it is asked for the adapter's logprobs again at each
answer and ending. That costs a step each time. A stream that is running during such a load fails
once that is noticed. That failure is permanent, since plain sampling was at first continued from the new adapter's
tokens on another engine, and completed. An engine with development routes can load the model's own weights too, also
by `/collective_rpc`, and a reply that was running used to complete. So there each ending is checked as well.

To check the ending was not enough. A reply still completed with the new weights' tokens if a scheduler ended it at a stop string, if its engine died first and plain sampling went on
from them, or if the old weights were put back before the examination. So on an engine that can load, each token is now held until a look, begun after it came, has shown no load:
at the count of loads, at each adapter's path, and on a CPU at the slots. After one load the stream waits for the examination. After two it is made again, and any load changes the cache salts.
On vLLM, with weights or an adapter loaded under a stream, and put back or not, every token that was sent was the original's.

An adapter that is loaded again from the same path moves no count and no listing, so such a stream still had those ways round. Only the adapter's answers show the load.
To examine it for every few tokens was tried first: on a CPU that took 0.65 s each time, and 150 tokens took 36 s. So its tokens now wait for a *glance*, begun after they came, at four of the 32 logprobs.
If any has moved, the whole examination decides. On vLLM, in two runs each, such a stream was sent 234 and 249 wrong tokens before, and none now.

That examination passed if either of its two fingerprints matched. So an adapter that was put back within 1.5 s got past it though a glance had seen it, and on vLLM 10 of 12 such replies completed with its tokens.
Now a glance in which most logprobs moved counts as a load if the next fingerprint bears it out: that differs too, or its first eight logprobs all moved, or the glance moved by over 0.3 and none of the other 24 moved at all.
The adapter's open requests are then made again, and the cache salts change. An answer and an ending have a glance before their examination too. A glance alone does not count, since rounding can move four logprobs, and do so each time.

While the examination ran, the stream was silent, and after a second its scheduler went on with it on another engine. No token made after the load was sent, but a race decided whether the reply failed or completed,
and so a test failed now and then. A pod now says that it is working on an adapter's streams while it examines such a glance.
A slow glance, or a slow examination of loaded weights, can still let another engine complete the reply. That is right too, so each ending has a test of its own.

Logprobs may differ by four times the engine's own noise, and no longer by a fixed 0.3. Noise is measured by comparing
a decode step with a prefill. In bfloat16 on a CPU that gave exactly 0, though the engine does not repeat itself, so
half precision is also detected by the grid on which its logits lie. The limit is then 0.06, and 0.0004 in float32. The
same weights in the two precisions differed by 0.02, and are now told apart.

The logprobs were at first asked for with `prompt_logprobs`. Beside any other request, that killed a CPU engine that had
LoRA enabled. Then they were asked for with `logprob_token_ids`, which [spoiled other replies](bug-new-false-top-logprobs.md).

They also all came after one prompt, and their mean gap was judged. That shut honest engines out. A mixture of experts
with 16 layers and random weights was run in bfloat16 with two attention kernels, and they differed by over 0.06 after
67% of prompts, and by over 0.3 after 21%. So there are now 32 short prompts, and the lower quartile of the gaps is judged.
On prompts of four tokens that passed 0.06 in none of 20,000 draws. The pod's have two. An adapter that seems to differ is measured twice.

An engine with no start time in its metrics, as with several API servers, leaves no trace of a swap. So it is examined
again after each answer, as such an adapter is.

What is left cannot be seen from outside. Only vLLM's development routes show the weights, and a change that is smaller
than the rounding moves no answer more than the rounding does, so any limit that caught it would shut honest engines
out. An adapter that is loaded from the same path and put back between two glances leaves the engine as it was, with no count or listing moved. Only the reply's own tokens
differ, and an engine that does not repeat itself cannot check those. One that a single glance saw, and that moved its logprobs by under 0.3, cannot be told from rounding. An unstreamed passthrough is checked only at its end. A change so slight that none of four logprobs shows it, though
three quarters of the 32 do, is found only by the next examination. A load of weights is counted
only once vLLM has answered it, so a look relies on the API server's doing that before it has passed on a later token and answered the look. With several API servers that is not certain.

**Test.** `tests/engine/vllm/test_one_model.py`, in which
`test_a_change_of_weights_that_is_as_small_as_the_engines_rounding_is_noticed_from_afar` is expected to fail. The review's
`engine_with_another_model_is_spliced_in` now exits with 0.

**Cost.** Engines must be started with the same `--model` and precision, and the model changes only when all pods and schedulers stop
together. A scheduler makes no offer for 0.4 s after it first hears of an engine. Each status and offer has about 400
more bytes, and a status 350 for each adapter. Each call to an engine has a connection of its own, and is followed by a read of two metrics (1 ms), and an
examination takes 0.4 s on a CPU. With no start time, each first token waits for a shorter one. On an engine with development routes, or for a stream with or on a CPU beside an adapter that can be reloaded, tokens wait for up to 50 ms and one look of one to three short calls, which all streams share. A token can need two looks. With development routes, in one run each on a busy machine, 16 clients got 183 tokens a second where they had 236, and a first token took 0.28 s where it took 0.10. They also wait while the engine does not answer those. On an engine that can load adapters, each adapter that has a stream also costs a request of four short prompts, with 0.1 s of rest between them. That took 0.14 s on a CPU, and tokens then came every 0.3 s. In one run each on a busy machine, four such streams took 21 s where they took 19. Each of an adapter's answers and endings waits for one more glance. If the engine has no free slot, [the glance waits for one](bug-new-an-adapters-stream-waits-for-a-free-slot.md), and so do those tokens. The limit for noise has not been tried on a GPU. Judging by the quartile lets a change of weights pass that is about 2.5 times as large, and short prompts show little of how positions are encoded. vLLM compiles some code when it is first asked for logprobs, which took over 9 s on a busy CPU. `up` said
`Serving` meanwhile, and requests got `503`. It now waits for its pods, for up to 2 minutes
(`tests/cluster/test_without_the_lab.py::test_it_serves_from_a_running_engine_and_then_from_one_that_replaces_it`).
The last check of each answer made a burst of 24 short adapter replies take about 14 s on a CPU, against 9 to 10.

**Later.** [A declared identity](../a-declared-identity.md) replaced the election and the watching for loads. Files are digested, and an engine that can load weights is refused.

[Exact answers](../what-proves-an-engine.md) now keep such an engine from exchanging KV cache with the others, and `status` calls it unproven. It can still answer, and continue plain sampling.

**Known issue.** Where a pod cannot read its engine's files, new weights at the same path are taken for the original if they move its logprobs by little more than its own rounding does, so run each pod beside its engine and declare `weights_sha256`, which refuses an engine that cannot be checked.
