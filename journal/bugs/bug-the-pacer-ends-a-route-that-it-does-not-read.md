# The pacer ended routes that it had itself stopped reading

**Status:** fixed

**Found by:** a model's reading of `cluster/store/pacer.py`.

**How it showed.** If a server read nothing from a route for about 5 s, its pacer ended the route. What was queued was lost.

**Cause.** The pacer stops reading while a chunk waits for the server, and means to wait 20 s. It went on counting silence meanwhile.

**Fix.** Silence counts only while the pacer listens.

**Cost.** None.

**Test.** `test_a_route_that_the_pacer_has_stopped_reading_is_not_taken_for_silent`, in `tests/cluster/store/test_pacer.py`.
