# Tenants behind a gateway

Behind one gateway key everyone was one tenant, so fair shares, limits, bills and `geos` could tell nobody apart.

`X-Tenant` swaps the account as a request is routed, before any quota is charged. Everything after that sees only the named tenant, so no
other path had to learn of gateways. The two places that check a waiting request's key again also check its right to act.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where `may_act_for` lives | On the key's tenant | On each key: keys are bare hashes in the file and in the store, and a gateway can have a tenant of its own |
| A gateway that has `geos` or `models` | It acts only for tenants within them | Intersecting the two for each request: accounts are shared between requests, so every reader of `geos` would need the key too |
| `X-Tenant` from another key | `403` | Ignoring it: a gateway with the wrong key would send a bound tenant's prompts anywhere |
| An unknown name | `403` | Making the tenant on first use: a typing error would be an unbound tenant |
| Two such headers | `403` | The last, as for other headers: a gateway that adds its own first would let its callers choose |

No rejected option was built or measured.

## What it promises

1. A call with `X-Tenant` has the named tenant's limits, cache, `models`, `geos`, look-ups and bill.
2. No key gains a geo or a model by acting for another tenant, and acting is not passed on.
3. Once `may_act_for` is withdrawn, or the gateway's key revoked, requests that wait at admission are refused.
4. A tenant can neither call nor list a name outside its `models`.
