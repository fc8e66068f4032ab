# A5: A store node's copying put a link over its share

**Status:** partly fixed

**How it showed.** A wiped store node copied 60 MB over links of 0.15 Gb/s, and the meters counted seconds over the
share.

**Cause.** NATS keeps up to 64 MiB in flight to a peer that is catching up, and its routes do not pass our pacers.

**Fix.** `max_outstanding_catchup` is now one round trip's worth of the store's quota, under `up` and with `lanternfall
store --fleet`. Without that option, as in the shipped Kubernetes manifests, it is 1 MiB: a store starts before any
fleet is published, and the window is set as its server starts. Ordinary writes and reads, and the replay of a Raft
log's last few MB, are still not paced: NATS has no setting for them. The lead is a pacing relay in front of the routes.
It was not built, since on a narrow link Raft's heartbeats would queue behind the copying, and a store that loses its
leader is the worse fault.

**Test.** `tests/link/test_store_copying.py`, whose last test is expected to fail. `store_catch_up_exceeds_link_share`
exits with 0.

**Cost.** A blank node takes longer to be whole: about 70 s for the script's 60 MB. By arithmetic it copies 7 to 40 MB a
second between the shipped fleets' regions.

**Known issue.** The store's own traffic is only partly paced, so on a link under about 10 Gb/s between store nodes give
`lanternfall store` its `--fleet`, and leave slack under the share that you pay for.
