# The engine makes the prompt

Schedulers applied the model's chat template themselves. That matched Hugging Face on all 220 stock templates, and still differed from vLLM
in about 100 of 1,760 ordinary conversations, because vLLM reshapes messages before the template sees them. Five options differed too.
We had fixed such cases one by one for two rounds.

## Options

| Option | Verdict |
|---|---|
| Copy more of vLLM's rules | They depend on its version and on flags that we cannot see, such as `--default-chat-template-kwargs`. It would never converge. |
| Use ours for the shapes of conversation on which it has agreed with the engine | It saves the cost below, and I meant to build it. But vLLM's rules also depend on the words: it drops empty parts, parses NaN in a call's arguments, and strips a system message's first line if that is a certain billing header. No probe of shapes would find the last, so some request would still differ in silence. |
| Use ours, and have the engine check it meanwhile | The same CPU as the next, to hide 15 ms, and a reply would have to be recalled after its `200`. |
| **An engine renders every prompt that comes as text** | Chosen. It is right by construction, and the same answer gives the model's default limit and shows a reasoning parser, which the operator used to have to name. |

Ours stays for simulated pods, and for resumes: an event id is signed over its prompt, so it proves our rendering right or wrong with no engine alive.

## What it costs

Live, on vLLM 0.32's CPU build with a two-layer model and Qwen3's template. Each figure is from 100 chats in turn, of one output token, with the prompt
already cached, on a machine that others kept busy. CPU is in ms a request. The engine's is that of its HTTP server.

| Prompt | Path | Engine | Scheduler | Pod |
|---|---|--:|--:|--:|
| 6,100 tokens | Straight to the engine | 22–24 | | |
| | Through us, before | 10.2 | 2.9 | 2.9 |
| | Through us, now | 30.9 | 4.1 | 5.2 |
| 90 tokens | Straight to the engine | 4.7–5.2 | | |
| | Through us, before | 4.9 | 2.9 | 2.8 |
| | Through us, now | 8.3 | 2.6 | 3.2 |

Rendering alone, timed through our `/tokenize`, went from 1.2 to 21 ms for the long prompt and from 0.5 to 3.6 ms for the short one. That is added to TTFT,
and a client of the engine alone pays most of it too. So we used to halve the work of an engine's HTTP server on long prompts, and now add 7 ms to it.
A request that is then refused has cost its rendering. Prompts that come as token ids, and simulated pods, pay nothing.

## Servers without the render route

`/v1/chat/completions/render` needs `--enable-scale-out`, and a newcomer's servers will not have it. `/tokenize` is always there, but does not read `tool_choice` or
`response_format`, and knows nothing of gpt-oss. The chat route shows its prompt only after a prefill, which would pass admission by. So a pod compares the two on a greeting,
once for each combination of such fields, and refuses a combination on which they differ. It learns the default limit from the complaint that an impossible `min_tokens` draws.
I assumed that a missing route is a `404`, and so did my fake engine. vLLM says `403`, and every chat failed until that was tried on the real one.

## Endings

vLLM never sends text that ends in U+FFFD, and drops it if the reply ends there. We now hold it back too, for up to 1,024 tokens. Reading its code for `stop_reason` showed two more differences:
of two stop strings inside one token it takes the one that ends first, where we took the one that began first; and a stop token has no text even if it is not a control token.

An engine may also cap every `max_tokens` (`--override-generation-config`). A greedy reply that failed over got that cap afresh, and so ran on past its ending.
Before it first continues a reply, a pod now draws the same complaint to learn the cap.
