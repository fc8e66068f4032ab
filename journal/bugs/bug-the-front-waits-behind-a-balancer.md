# Behind a TCP balancer, the front stayed at a frozen scheduler

**Status:** fixed

**Found by:** a model that read the front after finding the same fault in our client

**How it showed.** By reading, and then in a test: a new call waited four times its limit at each try, and a stream 5 s more.

**Cause.** Bytes from any scheduler at a URL excused the silence of every connection to it.

**Fix.** As [in our client](../whose-silence.md), only the scheduler that a connection's `200` named can excuse it.

**Test.** `tests/api/test_front.py::test_behind_a_balancer_only_its_own_scheduler_excuses_a_silent_connection`.

**Cost.** If the front's own link is full, it may send a new call again sooner.
