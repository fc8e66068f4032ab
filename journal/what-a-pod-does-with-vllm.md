# What a pod does with vLLM

[The manual](../docs/engines.md) had grown to hold every rule with its reason, and an operator could not find the few that matter. It now has what an operator must do or
will see. The finer rules, their reasons and the measurements are here, as they stood when they were moved.

## Calls

- A pod queues prefills itself, and sends a long prompt in chunks, so that a short request waits for only one chunk. That needs the engine's prefix cache.
- It sends token ids, with the tenant's cache domain as `cache_salt`.
- It checks `/health`, and asks for a token after 3 s with none, because a hung vLLM still passes that check.
- If the engine fails a trial chat, or three chats or other replies in a row, `status` shows a fault until one succeeds. The pod still takes work, since the requests may be the cause. Three failures are forgotten after five minutes.
- After each answer it checks that the engine was not replaced, which takes about 1 ms, or 25 ms with several API servers. [The door](the-door.md) removes that.
- vLLM gives `cached_tokens` only as a reply ends, and a reply may be stopped, moved or abandoned before that. So if the pod expects a hit, or the request has stop strings, a one-token call takes the hit first. The door removes that too.
- After NIXL's lease ends, an engine reuses the blocks that it exported, and the fetching engine does not check. So a pod uses only fetches that finish within the lease, which it times with an export that nobody fetches.
  For the same reason such a pod starts with a cold cache. If a fetch fails, the engine computes the prompt.
- Another kind of server must take a prompt as token ids, give the id of every token that it makes, and keep cache salts apart. llama.cpp's does only the first.

## Prompts and replies

- With `--enable-scale-out`, vLLM renders a chat by the code of its chat route. Without it the pod uses `/tokenize`, after checking that the two agree.
- Among several tenants, rendering always takes 10 ms and 2.5 ms for each KB, so that its time does not show which words the engine has seen. Token ids have no such cost.
- If the template prints the date or time, a later resume may get `400`.
- The fleet's tokenizer detokenises a reply only where that is exact. So every reply is also passed through if the engines' `tokenizer.json` has other added tokens than the fleet's, as a fine-tuned model's may.
- `temperature`, `top_p`, `top_k`, `min_p`, `seed` and `min_tokens` are plain sampling. A request with no seed gets one from its request id, or from its `X-Call-Key` and body.
- Tools, structured output, logprobs, `n`, penalties, `logit_bias`, `chat_template_kwargs`, reasoning settings and most of vLLM's other fields are passed through. A tool call keeps its id through a failover. One that the engine
  aborted is made again. The prompt's token ids are not returned.
- `prompt_logprobs`, and `echo` with `logprobs`, are refused because they can kill an engine, and `logprob_token_ids` because it spoils other requests. So is a schema that refers to a file or URL.
- An engine that does not take a chat's prompt as token ids, as with the Rust frontend, is sent its messages, and must report the prompt that was routed. They count towards the 1 MiB of fields. On a CPU that frontend needs `device=cpu`.
- Among several tenants, each has one grammar compiled at a time on an engine. Nothing limits what that one may cost, and a chat that goes as messages does not wait its turn.
- A reply keeps the window that it was accepted under, and ends with an error if no engine that is left can hold it. As in vLLM, a completion with no `max_tokens` ends after 16 tokens.
- Each adapter has a cache of its own. If no engine has it, the request ends with `engine_error`. With drafts, vLLM rejects `logit_bias` and `min_p`.

## Failover and drains

- A pod that is unheard for 2 minutes counts as lost. A reply that has delivered nothing, as when it is not streamed, starts afresh.
- A pod keeps a lost scheduler's replies for only 30 s if it has over 32 MiB of them. A stream whose client has gone also runs for as long as a resume waits for the records.
- In a mixed fleet a reply goes to an engine with the plugin. If none has room at once, a stock one tries to repeat it meanwhile.
- An engine in bfloat16 has no single reference, so a completed reply is one that an undisturbed engine could have given.
- A greedy stream moves as it next fills a block of 128 tokens, while the old engine goes on decoding. If the new one differs or takes over 1.5 s, the stream stays, and is tried again later. Only in a drain's last 6 s may a move take longer.
  An engine that is shutting down exports nothing, which is why it must outlive its agent.
- A pod drains by the deadline of AWS's `instance-action` or of Azure's `Preempt` or `Terminate`, or within 30 s of GCP's `preempted`. A time over 20 minutes away, or as long past, is no notice. A drain cannot be called off.
  If the pod cannot ask, it serves on and logs why. With `--commands`, its successor is ordered when demand needs one, or once it has gone.
- With `--commands`, a change of model is a drain, a `stop` and a new `start`. After a failed `start` the next waits from 5 s to 5 minutes. A pod whose `stop` fails counts against `max_pods`. A late pod gets its stand-in after a minute at least,
  if `max_pods` has room, and is stopped only at `boot_timeout_s`. A region that is cut off keeps its engines, and stopping the controllers stops none. Each region keeps the file's ratio of prefill to decode pods.

## Identity

- The digests cover the weights, configuration, tokenizer and template. An empty `model_dir` turns reading off, and a pod that cannot check a declared digest does not serve.
- An examination compares logprobs after short and long prompts, the sliding window, the prompts of six chats, the limit on a reply, the frontend, and whether reasoning and tool calls are parsed.
- With `trust=1`, logprobs may differ by as much as rounding moves them. A busy engine [serves until it is idle](../docs/limits.md#engines), and is compared then.
- An engine with several API servers does not show when it started, so it cannot show that its files are older.
- Under `up` on one machine, a model of which nothing is declared is whatever its engines serve at each start.

## Cache and memory

- Without KV events, and for adapters, the pod assumes that the engine holds what it was last sent. A wrong belief costs only a recompute. With sliding windows or Mamba layers, a partly shared prompt may hit less than was planned.
- The time to load from host memory is not planned for, and with `kv_crosses_regions` host memory is not counted.
- With all of a GPU's memory declared, a request needs room only for its expected reply, and vLLM preempts if replies outgrow that.
- A transfer that does not fit a shelf is planned otherwise, and a shelf that had no room for its trial is tried again every 30 s. A killed pod's files stay until a pod next examines an engine with that folder.

## On a CPU

- vLLM's CPU build dies if it has to split the prefill of a seeded request. So the pod lets prompts in only as they fit one step, and first prefills greedily any that would still be split, as Mamba layers split all of over one block.
  While two agents share the engine, no seed is sent, and a sampled request that names one waits. With no prefix cache, a longer prompt is sampled without a seed. `--no-enable-chunked-prefill` removes the danger.
- It applies an adapter to the base model's requests in the same batch, unless it has a spare slot.

## Measured pauses

`python -m lanternfall_lab.studies.continued_pause` kills a lone stream's agent. With the tiny model on a Xeon's core, contexts of up to 4,200 tokens, and replies of up to 2,000,
the pause was at most 0.75 s more than a prefill, where repeating a tool call took 19 s. **A chat that is passed through adds about 0.5 ms for each token delivered,** so after 7,000 it paused for 3.8 s.

`python -m lanternfall_lab.studies.engine_moves` sends SIGTERM to one of two agents under 24 streams in bfloat16. In three runs on each of two
models, one of them SmolLM2-135M, all 82 of its streams moved and completed, and the longest gap was 0.8 s.
