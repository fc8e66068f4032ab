# Two admitted faults of real engines that are no bugs

**Status:** no bug

**Found by:** a model that read the manual for admitted faults

**A message can spell a control token.** vLLM makes the same prompt of it, and a reply must equal the engine's own. It forges a turn only in its sender's
own conversation, so no other tenant is touched. The ports for KV events are the engine's, and the chart keeps them on a socket inside the pod.

**vLLM may preempt an accepted stream.** A pod reserves less than `max_tokens` only where the engine has no more memory than was declared, so the limit holds.
A preempted stream waits and goes on. To reserve every reply's whole window would leave room for only a few chats at once.
