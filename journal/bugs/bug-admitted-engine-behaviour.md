# Admitted faults of real engines that are no bugs

**Status:** no bug

**Found by:** a model that read the manual for admitted faults

**A message can spell a control token.** vLLM makes the same prompt of it, and a reply must equal the engine's own. It forges a turn only in its sender's
own conversation, so no other tenant is touched. The ports for KV events are the engine's, and the chart keeps them on a socket inside the pod.

**vLLM may preempt an accepted stream.** A pod reserves less than `max_tokens` only where the engine has no more memory than was declared, so the limit holds.
A preempted stream waits and goes on. To reserve every reply's whole window would leave room for only a few chats at once.

**A greedy or seeded stream can end with `resume_mismatch` in half precision.** Its KV cache is lost, and no other engine need round in the same way. To go on regardless
would give a reply that no engine made, so the explicit error is what is promised. vLLM cannot export the state of a seed, a grammar or a parser, so those replies cannot move.

**A harmless request fails if two servers die under it.** That takes two deaths with no new token between them, and none while it is being made again counts. A request that kills
engines looks exactly the same, and each further try would cost every tenant another engine. The error is explicit. [Two ranks of one server](bug-one-crash-of-two-ranks-fails-a-stream.md) count once.
