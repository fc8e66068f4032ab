# A store leader that has just been deposed can deny a write

**Status:** fixed for tenants, and given up for other reads

**Found by:** a model that read the journal. It has not been seen with a trust of 1 s. With 2.5 s, [six reads did so](../what-the-store-spends.md#how-long-a-commit-proves-leadership).

**Cause.** A client reads from a leader for 1 s after that leader has committed for it. Nothing makes a successor wait that long.
A follower that was cut off earlier calls for votes at its own time. The other refuses, since it has more of the log, and stands itself at once. So there can be no proof of the second.
It takes two cuts, of which the later falls within a second of such a call, and an election and a write in what is left of that second.

**What was tried.** These were worked out, and only the first was measured.

| Option | Why not |
|---|---|
| A commit before nearly every read (a trust of 0.1 s) | Final answers took 4.5 s and not 2.4, where 3 are promised, though on more crowded cores. An idle store made twice as many empty commits |
| The commit goes beside the read | It costs less time, but as many commits, and each total that a settler writes begins with a read. Nor is either option a proof: NATS gives a client the first answer of any server that believes that it leads, and does not say whose it was |
| Pacers hold each call for votes for 1 s | This one is a proof. Any majority has a node that took the last commit, so the winner had that entry before it stood. But at a start all nodes stand within a second, so nearly every first election would be split, and each hand-over would take 1 s and not 50 ms |

**What was fixed.** Leases, tenants, settings and totals change only by compare-and-set, which a stale read makes fail, and a mark rests on confirmed appends. But an edit of a tenant that changes nothing is confirmed with no write, so `revoke --all` could have passed over a key that the successor had just added. Each such read now follows a commit of its own, at the cost of one round trip.

**Test.** `tests/runtime/test_store.py::test_a_leader_that_was_deposed_just_after_a_write_denies_nothing`, whose second case is expected to fail.
