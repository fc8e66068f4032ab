# How a scheduler asks pods

**Problem.** A plan involves up to three pods and a gate, and each must agree. The starting design had the
scheduler ask each of them itself, in parallel.

**Options.** Counted in messages for a plan with a decode pod and a prefill pod; none of the losers was built.

| | Messages before the first token | Trouble |
|---|---|---|
| Ask in parallel, then tell the prefill pod where to send | 7 | The prefill pod must be told what the decode pod has, which is a second round trip: up to 256 ms for a forwarded request. Each partial refusal needs its own undo. |
| Hand a forwarded request to a scheduler in the far region | 8 | Two owners for one stream, and every token is relayed. |
| **One offer that travels along the route** | 6 | The prompt is copied once more inside the region. |

**Chosen.** The travelling offer. Each pod is handed what the one before it holds, answers after the one after it
has, and pulls its cache from it, so the decode, prefill and source pods run the same code (`pod/jobs.py`). The
scheduler sees one answer. The offer omits the tokens that the plan believes cached, so a stale hit *cannot* start:
the pod has nothing to recompute from, and declines. On `peak` near goodput a request takes 1.00 offers (simulated).

**What went wrong.** Jobs were named by attempt alone. When the planner picked one pod as both decode pod and source
(decode, prefill, then back to the first), that pod took the second offer for a repeat and ignored it. The request
hung until its watch fired, and 1% of requests were late at half load. Tracing the late ones showed the route at
once. A source's job now has its own name.

**A departure from "return actions".** Cores call `port.send` and `port.call_at` instead of returning lists of
actions. They are just as free of I/O, and the simulator runs them unchanged, but nothing is allocated and
dispatched twice for each message.
