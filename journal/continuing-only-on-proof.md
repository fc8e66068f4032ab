# A greedy or seeded reply is continued only on proof

**The problem.** Four faults let a continued reply differ from the undisturbed one, with no error. Two were state that the plugin did not restore: a thinking budget
and a completion's offsets. Two were checks that passed wrongly: the measure of precision, and the trial of seeds.

**The rule.** Where engines repeat themselves, a pod offers to continue only if its engine says that it is wholly in float32, and has passed a trial of seeds that luck
cannot pass. Otherwise the reply is made again, [unless it may differ anyway](bugs/bug-failed-seed-trial-stops-all-continuing.md). Where engines do not repeat themselves, only sampled replies and those with `continue` are continued, and any fair sample is right.
Such a pod now continues even if its trial of seeds fails, with a new seed. Before, that took the ability away unless the engine had drafts.

## State

vLLM's own code is run over the delivered tokens, as it already was for grammars. To work out a budget's state from the tokens would have copied 250 lines of vLLM's rules.
A test cuts 14 kinds of reply at every token, greedy and seeded, and compares all that a client sees. The earlier test had six cuts, a budget with a one-token ending, and
compared only the count of logprobs.

## Precision

| Option | Result |
|---|---|
| Measure on longer prompts | Not built. It is still a sample, and a CPU repeats many bfloat16 replies exactly. |
| Read `--dtype` | Used to refute, since it covers stock engines. It cannot prove: a pod may not see the flags, and a checkpoint can be quantised with no flag. |
| Have the plugin report vLLM's resolved settings | Used to prove. It covers the model, its head, adapters, the KV cache, Mamba's state, quantisation and TF32. An earlier plugin says nothing, and so proves nothing. |

## The trial of seeds

| Option | Result |
|---|---|
| More tokens, or more tries | Not used. A model that is sure of its tokens agrees with itself for any length. |
| Compare with other seeds | Not built. Each control only halves the chance, so it takes about 60 requests. |
| Compute each token's probability from the logprobs | Not built. It depends on `--logprobs-mode`. |
| Multiply the tokens' ranks | Used. At any temperature, other numbers draw a token of rank N with a chance of at most 1/N. Five top logprobs show a rank up to 6, so nine unlikely tokens are enough. |

A try whose ranks prove too little does not count, and the next is twice as long. A wrong step in a GPU's generator gives other numbers from the cut on, so the trial
would catch it. No GPU has been tried. `--use-fp64-gumbel` stands in for that on a CPU.
