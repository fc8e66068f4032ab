# Two agents on one engine

`lanternfall discover` starts an engine's new agent before it stops the old one, so that a rolling restart of its replicas refuses no request. Each agent took the
whole KV cache for its own, and saw the other's use only in the engine's gauge, which lags by seconds and leaves out what replies will grow to. In
`tests/engine/vllm/test_two_agents.py`, two such agents together reserve more blocks than the engine has. That breaks the fifth promise.

| Option | Verdict |
|---|---|
| Start the new agent once the old one has exited | A drain lasts as long as its longest reply that cannot move, which is up to 300 s. A rolling restart drains every engine at once, so nothing would be served meanwhile. |
| A lease on the engine | It has the same gap, and a lease lapses while the store is away, which must not stop serving. |
| Each agent takes half while the member list shows two | Lists lag, and the old agent may already hold more than half. |
| **Each agent claims a share of the memory in one record, by compare-and-set** | Chosen. There is no gap, and the shares never add up to more than the whole. |

Agents that take work get equal shares. One that drains claims only what its replies still hold. An agent reads the record every second, and writes it only when a claim changes.

## What I got wrong

- At first an agent took all that was free whenever no other took work. In a full engine the new agent's probe starved, so it was out of service for a moment, and the
  draining agent claimed everything and then exited. Now an agent that takes no work never raises its share.
- An agent exits 0.3 s after its last reply, before its next poll. It now writes as soon as it has drained.

## Limits

- A claim lapses ten polls after its agent has left the member list. So the share of a killed agent is idle for about 30 s, unless it restarts under its name.
- An agent that is cut off from the store for that long, together with a scheduler, keeps its share, since it cannot tell that from the store's absence. Its claim
  [is kept too](bugs/bug-cut-off-agent-loses-its-claim.md).
- While two agents take work, a context that needs over half of the engine's memory waits or goes elsewhere.
