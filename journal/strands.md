# One link, many processes

**Problem.** At full size one wire stood at its limit of 20,000 open files. Any scheduler may talk to any far pod or
scheduler, on one connection each way, and a connection takes two sockets in the wire. For regions with `S` schedulers and `P` pods:

    sockets = 4 × (S₁P₂ + S₂P₁ + S₁S₂)

That is 36,608 for the two largest regions (44 and 40 schedulers, 88 pods each). Gates, controllers and the store add terms that are only
linear. Pods that ship cache to each other could add up to `8 × P₁P₂`, but with this model cache rarely crosses.

| Option | Verdict |
|---|---|
| Use one connection both ways | Only halves it, and changes how every node learns of a failure. Not built |
| Close idle connections | On the way to a cheap region most pairs have a stream open, so it bounds nothing. Not built |
| Several wires, each with a part of the rate and the share | One transfer could use only its part, and no meter would see the whole. Not built |
| One multiplexed connection from each node | Linear, but puts the emulator's problem into every node, TLS included. Not built |
| **Strands: processes that hold sockets and bytes, and ask the wire when each parcel arrives** | Chosen. Nodes, ports and the layout are unchanged |

The wire keeps the one rate, queue and meter. A strand reports once a millisecond, and the answer comes back well within the link's
delay. Two things differ from a single process: small messages of one millisecond cross as a parcel, so one may be up to about 1 ms later; and
each strand has an equal part of the 32 MB queue before it stops reading. A wire gets a strand for each 5,000 sockets of the formula, and none
if one process will do. At full size that is 4 to 8 strands, with at most 4,928 sockets each: a quarter of the limit. If every pod also
shipped cache to every far pod it would be 12,300 to 20,300.

## Measured (live, one shared machine, load average 40 to 110)

Synthetic connections through one emulator with 42.5 ms of delay, each sending two messages a second. Reports were every 1 ms.

| Connections | Strands | Open files in the fullest process | Connected | Delay p50, p99 | Cores: wire, strands |
|--:|--:|--:|--:|---|---|
| 3,520 | 2 | 3,643 | all | 46, 65 ms | 0.07, 0.33 |
| 14,080 | none | 18,024 | 9,000; the rest were refused, and logged | 45, 51 ms | 0.49 |
| 14,080 | 9 | 3,229 | all | 45, 67 ms | 0.28, 1.53 |

Every message that was sent arrived, and was charged once. So strands cost CPU, a little over twice as much for each message here, mostly in waking.
Reporting every 2 ms, or sleeping between turns of the loop, saved nothing that we could measure. Local ports are no limit, since Linux
uses one again for each destination: with only 4,200 of them, 3,520 calls (7,040 outgoing connections) all worked.

Real clusters, with strands forced on beside the same run without:

| | Without | With |
|---|---|---|
| `laptop`, 8,583 requests: good; first token p50, p99 | 100%; 186, 3,586 ms | 100%; 184, 3,606 ms |
| `herding`: the gate follows; transfers are replanned; the longest wait | 0.46, 0.72, 10.7 s | 0.50, 0.81, 10.7 s |

Two regions with 18 and 14 schedulers and 32 pods each (5,104 by the formula) got two strands, which had reached 1,341 and 1,377 open files after two
minutes. The wire was then frozen and killed, the regions parted and a link slowed. All five promises held over 34,436 requests. Only 39% were good,
but the machine was starved: the load generators ran 9 s late. We have not yet seen a real cluster with every pair connected.

**Running out anyway.** At 90% of its limit a process hangs up on new calls, keeps the old ones, and the wire logs how many it refused. A node that cannot
dial for want of its own files or ports logs that, and no longer takes it for the peer's death.
