# `publish --allow-silent` succeeded though a silent scheduler would ignore a new binding

**Status:** fixed

**Found by:** a model that read the operator's tools.

**How it showed.** The deployments' publishing jobs use `--allow-silent`. So an upgrade that bound a tenant to a geography succeeded, while a cut-off scheduler outside went on serving that tenant.

**Cause.** The option's one exception was a removed key.

**Fix.** A publication that narrows a tenant's `geos`, `models` or `may_act_for`, or a model's `regions`, names that beside its removed keys. So it is carried on in the same way, until every scheduler has confirmed a publication.
Release 0.4.0 takes such a name for a key that nobody has, and carries it on too.

**Test.** `tests/cluster/test_withdrawn_rights.py`, and live, `test_a_scheduler_that_the_store_has_dropped_is_named_by_publish_and_serves_without_the_store` in `tests/cluster/test_without_up.py`.

**Cost.** Such an upgrade fails while a scheduler is down, and so do later ones until that confirms, even if they lift the restriction again. `--force` overrides that.

**Later.** A model that tested this fix showed that it compared tenants only by id. A key that moved to a bound tenant, and a removed tenant that a gateway reaches without its keys, were still excused. Each key is now compared with its last holder, and such a removal counts too.
