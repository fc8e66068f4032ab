# A bound key's look-ups needed a scheduler inside its geos

**Status:** fixed

**Found by:** a model that tested the clients.

**How it showed.** Through the front or our client, look-ups and usage got no answer while the geography's schedulers were frozen.

**Cause.** Every call of a bound key was kept inside, with content or without.

**Fix.** A call with no body may go to any scheduler.

**Test.** `test_a_bound_key_makes_its_look_ups_outside_while_no_scheduler_inside_answers` in `tests/api/test_sdk_options.py`.

**Cost.** The key itself may reach a scheduler outside, as it does on its first call.
