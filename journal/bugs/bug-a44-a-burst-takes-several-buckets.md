# A44: A tenant could get more than its limits

**Status:** fixed, but for a partition

**Found by:** a model that read the manual

**How it showed.** A restart of every scheduler forgave a tenant's debt of tokens. While two processes shared a port, each allowed the whole of `max_streams` and `max_requests_per_s`. A tenant that asks N schedulers in one second can get N times its tokens a minute, and each side of a partition allows the whole limit.

**Cause.** Each process admitted from a count in its own memory.

**Fix.** Each scheduler saves the buckets' levels every second and as it stops, and starts from the latest that were saved at its port. The processes at one port [share their counts](../limits-at-a-shared-port.md) of streams and requests.

**What failed.** A model that tested the first version found three faults. It saved only the 400 levels that fit in a message. A successor that was already running never read its predecessor's last save. And a resume at `max_streams` waited for its own dead connection to the other process. The successor then reported what it read as new spending, which charged it twice, so now the process that exits sends a last report itself.

**What is given up.** A scheduler that hears nothing from another sees the same whether or not that one has just spent the bucket. It must serve if it is cut off, and must not refuse a tenant that has tokens, so no design holds the limit in every case. Outside a partition, the limit allows the 3 s in which a burst gains, and the excess is a debt that now outlasts a restart.

Three other designs were built as prototypes on the schedulers' buckets, in virtual time, with twelve schedulers in three regions 140 ms apart. The figures are buckets granted at once, and each should be 1.

| Design | Asked at all | Asked at one | At all, owner's region cut off | At one, owner paused | Median wait |
|---|--:|--:|--:|--:|---|
| As shipped | 12 | 1 | 12 | 1 | None |
| Divide the bucket | 1 | 0.08 | 1 | 0.08 | None |
| Ask one owner, and refuse if it is silent | 1 | 1 | 1 | 0 | 140 ms |
| Ask one owner, and serve if it is silent for 0.5 s | 1 | 1 | 9 | 1 | 140 ms, or 500 ms in a fault |

Dividing also refused every prompt of a sixth of the limit. It and the next design refuse a tenant that has tokens, which is worse than the bug. The last holds a burst only while nothing fails, and makes new requests wait in a partition, which the third promise rules out. It would also add a round trip to every limited request outside the owner's region, and need a new exchange between releases, so it was not taken beyond the prototype at first.

**The fix for a burst** is that last design, without most of its cost. All schedulers together may spend a tenth of a bucket a second unheard, which is six times its refill, so steady traffic asks nobody. A prompt beyond that is claimed at the limit's arbiter, which a hash chooses. The request is placed and prefilled meanwhile, and only its acceptance waits. The arbiter keeps only the last 3 s of claims, each with its sender's own level, so it needs no hand-over, and a lone sender is never refused. A call with several prompts makes one claim: at first each prompt made its own, and a model that tested that was told to return in 4 s where it had to wait 50. A second arbiter hears each claim too, and decides if the first is silent. A silent one is waited for once, for 0.5 s at most, and then not until it answers again.

**Test.** `tests/cluster/tenants/test_limits_through_restarts.py`, `test_debts.py` beside it, and `tests/api/test_shared_port.py`. For bursts, `tests/api/test_token_claims.py`.

**Cost.** In virtual time, with four schedulers in two regions 140 ms apart and a limit of 20,000, a lone prompt of 6,000 tokens had its first token after 556 ms, with or without the claim. One of 600 took 143 ms in place of 112 where the arbiter was abroad. One small write a second while any limit on tokens is in use. A prompt that is given back while a scheduler restarts can be charged again from that one's file, which delays its tenant by under a minute. A handover from an earlier release shares nothing.

## The exact conditions of the limit

**While both of a limit's arbiters are out of reach, a burst at N schedulers can take N times a tenant's tokens a minute.** The tenant then waits out the debt. Each side of a partition also allows the whole limit. Set `max_streams` or `max_requests_per_s` too, to bound a burst. *Why:* Schedulers admit without asking each other, so that each side of a partition can serve.
