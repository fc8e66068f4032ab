# A waiting call got a 421 with the old geos

**Status:** fixed

**Found by:** a model that checked clients' records against the promises.

**How it showed.** A tenant was bound while its call waited outside. The `421` had no `X-Geos`, so the client raised it.

**Cause.** The header was fixed when the request arrived.

**Fix.** It is made as the answer is written.

**Test.** `test_a_call_that_waits_while_its_tenant_is_bound_goes_on_inside` in `tests/api/test_geos.py`.

**Cost.** A few calls for each answer.
