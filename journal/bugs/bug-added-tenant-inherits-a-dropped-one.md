# A20: A new tenant inherited a dropped one's bill, records and cache

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** `tenants add`, or the file, took a name that the file had dropped. The new key read the old tenant's usage and hit its prompts.

**Cause.** Everything went by the name, and a dropped name left no trace.

**Fix.** Rule 5. [A tenant has an id](../an-id-for-each-tenant.md).

**Test.** `tests/cluster/tenants/test_tenant_ids.py`.

**Cost.** New fields in `Tenant`, `TenantRecord` and `Settings`.
