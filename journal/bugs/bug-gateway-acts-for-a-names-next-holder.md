# A gateway acted for a name's next holder

**Status:** fixed

**Found by:** a model that read the code, and shown by a model that tested the clients and tenants on a live cluster.

**How it showed.** A gateway with `may_act_for = ["acme"]` read the requests of `acme.2`, and called on its bill.

**Cause.** `Tenant.acts_for` compared names.

**Fix.** It compares ids. A name is fixed to its holder when a publication or a command adds it to the list, and `later_holders` keeps the ids that differ from their names.

**Test.** The two tests of gateways in `tests/cluster/tenants/test_tenant_ids.py`.

**Cost.** Stored lists cannot show whether a later holder was meant, so such a gateway gets `403` until the name is added again. Release 0.4.0 ignores the field, and logs an error for a command's.

**What failed.** Ids in the list itself would be plainer, but 0.4.0 cannot decode a publication whose list has a dot. Refusing the publication would have missed `up`, and commands made while the store is away.
