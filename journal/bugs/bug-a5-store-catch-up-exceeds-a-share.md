# A5: A store node's copying put a link over its share

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A wiped store node copied 60 MB over links of 0.15 Gb/s, and the meters counted seconds over the
share.

**Cause.** NATS keeps up to 64 MiB in flight to a peer that is catching up, and its routes do not pass our pacers.

**Fix.** `max_outstanding_catchup` is now one round trip's worth of the store's quota, under `up` and with `lanternfall
store --fleet`. The Kubernetes manifests give every region's store that option. Without it the window is 1 MiB: a store
starts before any fleet is published, and the window is set as its server starts. It cannot follow a fleet that is published later: NATS 2.15 refuses
the reload (`not supported for JetStreamMaxCatchup`), and it is the window of the node that stayed up that counts.

A scheduler's backlog of records, after the store has been away, went at a megabyte for each round trip. It now shrinks no faster than that scheduler's part of the
store's quota on the narrowest link. Records are counted before they are compressed, which leaves room for the store's own copies. A scheduler that is stopping does not wait.

New records, reads, and the replay of a Raft log's last few MB are still not paced: NATS has no setting for them. New records cannot be held to the quota without
losing some. On `servers` it is 17 MB a second, or 0.36 MB for each of 48 schedulers, and the log allows 1 KB for each request. Over 360 requests a
second, a backlog might never drain. The store needs a larger quota first. A pacing relay in front of the routes was not built, since on a narrow link Raft's
heartbeats would queue behind the copying, and a store that loses its leader is the worse fault.

**Test.** `tests/link/test_store_copying.py`, two of whose tests are expected to fail. `store_catch_up_exceeds_link_share`
exits with 0.

**Cost.** A blank node takes longer to be whole: about 70 s for the script's 60 MB. By arithmetic it copies 7 to 40 MB a
second between the shipped fleets' regions. On Kubernetes the fleet file has moved to `base/`, and a store does not start
on one that is invalid. After an outage of the store a backlog drains more slowly, and outcomes become final that much later: by arithmetic, a busy scheduler of `servers`
needs longer than the outage lasted, and one of `laptop` ships 7 MB a second.

**Closed.** The relay was built after all, and paces every byte between store nodes. See [pacing the store](../pacing-the-store.md), and `tests/cluster/store/test_pacer.py`.
