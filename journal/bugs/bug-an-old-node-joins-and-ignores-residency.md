# Nodes of 0.3.1 could join, and served a bound tenant outside

**Status:** fixed

**Found by:** a model that started such nodes beside a live cluster, to check that they are refused.

**How it showed.** Every node refused them as peers. But a scheduler and a pod of 0.3.1 found each other through the store, and answered a tenant that was bound to another geography with `200`.

**Cause.** The store cannot tell releases apart, and 0.3.1 passes over the settings that it does not know.

**Fix.** A node of 0.3.1 exits if a peer's greeting names a newer node with its name. So a node that such a caller dials gives it that answer, with the reason in place of an address.
It does not once it has heard from such a node that started before it did, since one stray upgrade would otherwise stop a whole cluster of 0.3.1.

**What failed.** We looked for a change to the published fleet that only 0.3.1 would refuse. It takes all that 0.4.0 does.

**Test.** The last in `tests/runtime/test_rpc.py`. Live, both nodes of the real release now exit before they serve.

**Cost.** A node of 0.3.1 that was running first is not stopped. `publish`, and any edit of a restriction, are refused while it is listed.
