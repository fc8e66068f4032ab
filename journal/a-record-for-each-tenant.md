# A record for each tenant

**The problem.** All tenants were one message in the store. It could hold about 36,000, every node read it again each minute or two, and one new customer meant a
publication of everybody. A scheduler kept an account for every tenant, freed none, and walked them all in its saturation check, its review of shares and each
dashboard poll: 14 ms a request, 52 ms a second and 2.1 MB a poll at 10,000.

## Where tenants live

| Option | Verdict |
|---|---|
| `publish` turns its file into a record for each tenant, and nothing else holds tenants | Rejected by argument. A file also says who is *not* a tenant. After the store is lost, only a whole list can take away a tenant that the publisher never heard of, so the order of publications would still be needed. Earlier states would need a migration too |
| A command edits the published list | It sends everybody again, and the next `publish` of the file would undo it |
| **Records on top of the publication** | Built. Earlier states open unchanged, and one rule covers both: the command wins |

So there are two mechanisms, and a long list in the file is still costly. Leaving defaults out of its encoding took a tenant from 230 to 94 bytes. A pod is sent
no list that is over 30 KB. It still gets a short one, since a scheduler that reaches only a pod can learn of a revocation from it.

## Why records merge

Publications need serials, histories and a rule for rivals, because one must replace another. Records need none of that. Keys and revocations are sets that only grow,
removal is for good, and only settings use a clock. So the store, a peer and a disk can be read in any order. An earlier entry
rejected a growing set of revocations, because a wiped store would not know them. That does not apply here, since a command names what it revokes, and schedulers write it back.

Merging is wrong for one thing: two operators who add one name at once would share a tenant. So whatever grants access goes through the store's compare-and-set first,
and only `revoke` and `remove` work without it.

- **A scheduler makes the edit,** and not the command. It has every key indexed, so a check costs one look-up, and a sign-up service gets an HTTP route.
- **Peers compare 512 checksums.** A cursor for each pair would have made every pair exchange everything once.
- **A new connection to the store re-reads one entry.** If that is unchanged, the table is the same one, and a store node's restart starts no stampede.
- **The copy is SQLite,** so a change is one small write. If a write fails the file is deleted, which a full disk allows, and a restart then waits.

## Two leaks, from using a name twice

Removal was first a counter, so that a name could be added again. A tester showed that the new customer then hit the old one's cache and could look up its
requests, and it could read its usage too. A key that `add-key` gave to a tenant of the file also came back when the file dropped that name and listed it again.
Putting the counter into cache domains, signed ids and usage rows would have meant three more places to forget it. Instead a name is a tenant's identity:
`add` never reuses one, and commands give keys only to tenants that `add` made.

## Measured

Live, on three cores of a heavily loaded machine, with tenants added by command:

| Tenants | 1 | 10,000 | 100,000 |
|---|--:|--:|--:|
| An idle scheduler's memory, MB | 137 | 138 | 211 |
| The same under load, in another run | 133 | 149 | |
| CPU ms a request: mean, and range of six alternating runs | 2.88 (2.68–3.13) | 2.95 (2.65–3.12) | |
| Adding them all | | 11 s | 85 s |
| A revocation at one scheduler, until another refuses the key: worst of eight | | 0.59 s | 0.55 s |
| From a kill until it serves, with or without its copy | | | 15 s |

The requests were 60 a second, of 400 words each, from tenants drawn by a power law. The difference of 2.6% is within the noise. In the ten seconds after the last
of 100,000 was added, schedulers used 0.09 of a core, against 0.03 before. We did not trace that.
