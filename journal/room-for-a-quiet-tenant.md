# Room for a quiet tenant's outcomes

**The problem.** The store keeps 32 MiB of outcomes for each pod, and drops the oldest. So one busy tenant could erase another's records, which are its bills.

Only the last option was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Refuse a tenant that writes more than its share | Honest load at full rate fills the room in about an hour, so this would refuse good work, or protect little |
| Purge the heaviest tenant's oldest pages | "The store dropped nothing since then" would no longer follow from a stream's first message, and final answers rest on that |
| A stream for each tenant | A Raft group for each, to be resized and deleted as tenants change |
| **A small reserve that no tenant can fill, beside the common room** | |

A request's page already says which stream it is in, so the choice is made once, when its id is issued, and readers need nothing new. A fleet with one
tenant is unchanged. One with several has three more streams, and needs a quarter more disk.

**Resumes were the hard part.** They must write to their request's page, so a tenant could fill the reserve by resuming. Refusing them as soon as a tenant is over
its rate could lose an honest stream. So new requests stop using a share long before it is spent, and resumes may use the rest.

**What it does not do.** The reserve is small: about one request a second for each of ten tenants on 480 pods, by arithmetic. Beyond that, tenants share the common
room as before. A scheduler's count starts afresh when it restarts.

## The rules of fair sharing

Fair sharing needs no configuring. Each model's lanes are divided by `weight`, and what one tenant leaves goes to the others. An honest tenant stays 99% good beside
a tenant, or a caller with no key, that attacks the schedulers, which [the audit](../docs/development.md#the-audit) checks.

While another tenant is active, a tenant may have 1.4 times its share by weight, which is 70% between equals. Beyond that its new requests are *best effort*,
which pods take only where they delay nobody, and once streams fill 70% of all lanes it gets `429` for more. When the fleet is short of room, schedulers [shed](../docs/overload.md) the costliest requests of the tenants that
ask most for their weight. Some room is kept even for tenants that are not active.

A resume waits where a new request would be refused, unless its pod has failed, so hanging up and resuming gains nothing. While a resume waits, its tenant's new requests may get `429`.

A tenant *floods* when it asks for far more than its share and than the others, while they are busy too. It then gets only what the others leave, and they are neither throttled nor shed
if the fleet could hold them alone. A flood takes two to four seconds to notice. One of long replies takes 10 to 20 s, and what it was granted by then [can still delay others](../docs/benchmarks.md#twelve-models).
