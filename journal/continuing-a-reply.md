# Continuing a reply on another engine

## The problem

A real engine's reply has state that its tokens do not show: a grammar's position, the parsers' buffers, the counts behind penalties, a thinking budget and a seed's
generator. Stock vLLM can export none of it. So a lost reply was made again from its start, and compared with what had been delivered. That is exact only on an engine
that repeats itself. In bfloat16 (*live*, vLLM 0.32 on a CPU, SmolLM2-135M), a killed pod ended 13 of 20 streams with tools and 11 of 18 greedy ones in `resume_mismatch`.
Every chat on an engine with a reasoning parser is of the first kind. Such streams never moved on a notice either.

Two smaller faults had the same cause. Plain sampling was continued only after an attempt to repeat it had failed, so in float32 a stream paused for 8.9 s after 8 s of
reply. And one unknown field, such as `"team": "search"`, made a reply a passthrough, which lost 12 of 15.

## Options

The first three rows are from a prototype that cut 48 replies at random tokens, in bfloat16 (*live*, one run).

| Option | Result |
|---|---|
| Make it again | 18 of 48 completed, after median pauses of 2.4 to 6.3 s |
| Append the tokens to the prompt, as Dynamo does | In float32 it reproduced 2 of 2 greedy replies, and 0 of 6 with a schema, penalties or a seed. Kept for replies with no state |
| **Give the engine the tokens as its own output,** through a plugin | 48 of 48, after 0.6 to 0.9 s. Only 21 equalled the undisturbed reply; in float32, 12 of 12 did |
| A logits processor that forces the tokens | Not built: it takes as long as making them again, and the V1 runner refuses it with drafts |
| `--scheduler-cls`, or middleware | Not built: the first reaches neither the runner nor the parsers, and the second only HTTP |
| vLLM's derender route | Not built: it replays the whole reply for every chunk |

Since a continuation in half precision is not the undisturbed reply, a greedy or seeded one needs its caller's consent: `on_engine_loss`.

## Decisions

**The offer travels as one to make the reply again.** The planner must price, and the pod must chunk and fetch, the prompt and the reply together. But a pod of an
older release would take that context for a prompt, and make wrong tokens. A check of the pod's last report is no guard, since it may just have been rolled back.
A new kind of message, or a poisoned identity, would have made old pods drop or fail the offer. Instead the scheduler plans with the whole context and trims the offer
to the prompt, and a pod that is able puts the reply back. Whoever ignores the new field does what it always did.

**The answer looks like a repetition that matched.** The plugin replays the tokens through the detokeniser and the parsers, so the pod's comparison and the
scheduler's `Transcript` check a continuation as they check anything else. The pod must not count those events as decode steps, or as the end of the prefill.

**Parsers get one token at a time, from the first attempt.** A parser may depend on where deltas begin and end, and vLLM merges those that wait. The prototype sent each
delta's size instead, but a scheduler does not keep those. A first attempt on a stock engine can still differ in that way, which is an explicit error.

**Only checked tokens reach the core.** The API server packs them as bytes, which no JSON can spell. So a frontend without the plugin cannot crash a core that has it.

**A pod tries the ability, and takes nobody's word.** A forced token shows that the API server and the core have it. A seeded reply with a penalty, cut in half, shows that
the runner is in step. That second trial stands in for what could not be tested here: on a GPU the generator's offset is inferred from vLLM's source. An engine that fails it
has the ability only if it drafts, since a seed names no reply there anyway. It is tried six times, because half precision can round a right continuation to another token.

**Replayed logprobs become null.** The plugin must make some up, and a slow client or an early resume would have received them. A scheduler now keeps the first attempt's
deltas for a slow client, and ends a resume that would need a null. An older scheduler passes the null on, which is at least not false. Computing them again as the prompt's
logprobs was not tried, since that kills a CPU engine with LoRA.

**Hidden reasoning with a grammar gets real token ids.** `include_reasoning: false` both hides ids and starts the grammar at once, so the plugin offers the second alone.
A stock engine still gives zeros. It now repeats the known ids in their place, so a reply can go from a plugin to a stock engine, and one that ends in a zero is never restored.

**An unknown field is dropped only on vLLM 0.32.0,** whose schema a test compares with our lists. Keeping such a reply a passthrough, and continuing it as a prompt, would
have needed the pod to invent the deltas of its start.

## What went wrong on the way

- The first run through the product moved none of 36 streams on SIGTERM, though the same story passed in virtual time. A move is due half a second after its predicted
  time, and the offer took two decode steps off that. Under the test's TPOT SLO of 2 s nothing was left, so every pod declined. My first test for it used 1 s, and passed
  without the fix.
- In a mixed fleet, 2 of 12 streams went to the stock engine, because the able one declined them a few times in one instant. That is harmless in float32. In bfloat16 three such
  tries would have ended a reply within seconds, so one that has diverged now waits longer for an able engine.
- The reasoning case tested no budget at first: a random model never says `<think>`, so the budget never began. Continued and undisturbed replies were equal all the same.
  The test now checks that the original is valid.
- xgrammar fails an internal check on a schema whose string has the pattern `^[a-z ]{300}$`, with or without the plugin.

## Results

All are *live*, one run each, through the product, with the two-layer random model on four shared cores of a Xeon.

| Test | Result |
|---|---|
| bfloat16, SIGTERM under 36 streams at a time | 104 moved, and all completed validly. The longest gap was 0.4 s for the median stream, and 0.7 s at worst |
| bfloat16, `kill -9` of the engine | 108 of 108 completed validly, with gaps of 1.0 s and 3.8 s. Five engines shared the four cores |
| float32, greedy and seeded, two engines with the plugin and one without | All 24 equalled a stock engine's replies. 22 were continued |

A lone stream's pause after its agent is killed, in seconds, from `studies/continued_pause.py`:

| Prompt + reply | Prefill | Plain | Penalty | Tool call |
|---|--:|--:|--:|--:|
| 100 + 200 | 0.02 | 0.07 | 0.11 | 0.66, with a cold grammar |
| 4,000 + 200 | 0.18 | 0.45 | 0.50 | 0.53 |
| 100 + 2,000 | 0.07 | 0.27 | 0.44 | 0.81. On stock engines 18.6 |
| 100 + 7,000 | 0.41 | | | **3.81** |

The aim was a prefill and 1 s, and the last row misses it. A chat's replay costs 0.4 to 0.5 ms for each token, since each becomes an event of its own. Larger deltas would
be quicker, but might be parsed differently.

## Left out

- With `n` above 1, a scheduler does not know where each choice ended, so such replies are still repeated.
- A resume that has lost both its scheduler and its pod knows only a digest of its tokens, unless its text tokenises back to them. Sealing token ids into events would mend that.
- The plugin cures the crash on a split seeded prefill, but the pod's guard stays for stock engines, and is not lifted for the others.

## A token without its logprobs

API seed 70000114 once ended a stream with `resume_mismatch` during a mere drain, and a later change of timing hid it. A passthrough's tokens travel twice: in its deltas, and then in rows.
One message of deltas was lost and its row was not, so the scheduler had a token whose logprobs it lacked. It restored the reply from beyond that token, and no attempt could then give them.
Now a row of a reply with logprobs releases nothing, and only shows that deltas are missing. Cutting the reply back before each restore would also work, but it would make a stream's position fall,
which the sequencer otherwise rules out. Replies without logprobs need neither, since a restored attempt gives their deltas again.
