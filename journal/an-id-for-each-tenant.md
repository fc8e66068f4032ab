# An id for each tenant

**The problem.** Usage, request ids and the cache went by a tenant's name. Model testers showed three ways, live, in which a second customer got a first one's name, and with it that one's bill, records and cache hits: `tenants add` after the file dropped the name, the file listing it again, and the file listing a name that `add` had made.

**The options.** None was measured, since none differs in speed.

| Option | Why not |
|---|---|
| Refuse every name that returns | A rollback of a mistaken publication would be refused, or `up` would not start |
| A random id for every tenant | Every stored total and request id goes by a name, and so do the programs that bill |
| Let each scheduler note the names that it sees dropped | One that is down misses a drop and a return, so schedulers would disagree |
| **Number the holders of a name, in the publication** | Chosen |

**The choice.** A publication keeps each tenant that it drops, with its keys' hashes, in `Settings.former_tenants`. `identified` gives a returning name its old id if it has one of those keys, and otherwise the next number, as in `acme.2`. The first holder's id is its name, so nothing that is stored changes. Settings that a command made belong to one holder.

`add` refuses such a name, and does not number it. A scheduler of the last release would ignore the number, and `add` already refused the names that commands had touched.

**What failed.** The first version kept only a tenant's last keys, and one holder's settings. A model tester rolled back past a rotation and got a new tenant, and rolled back after a `set` and lost the first holder's limits. So 16 earlier keys are kept too, and a record has settings for each holder.

**What is left.** A name that the last release dropped left no trace. That release also ignores the numbers, and its `publish` discards them. Each former tenant keeps about 100 bytes of a publication's 8 MiB.
