# In a handover, a request on both processes took its tenant past `max_streams`

**Status:** fixed

**Found by:** the check of the promises

**How it showed.** In a roll, a client sent two resumes of one request to one port. Both flowed for 5 s, beside a third stream, at a limit of two.

**Cause.** A resume does not wait for its own earlier connection, which may be dead. Within one process that connection ends with `superseded`. At the port's other process nothing ended it.

**Fix.** The table that the processes share now says when each request's connection arrived. While a port is shared, each sweep ends the older of two connections if their tenant is over its limit.

**A paused process.** A process that is paused for 2 s in a handover is [taken for dead](../limits-at-a-shared-port.md), so its successor gives its places away. If it woke, the tenant was over its limit until those streams ended. Now the process that took it for dead sees its mark return, and makes its own newest streams wait. It breaks off those that any pod can make again, whose resumes then wait. Any other keeps its pod, and only its writes are held, since it could be lost otherwise. The process that wakes does not yield, because it is usually draining, and a stream that it held would be cut at the drain's end. Counting a frozen process's streams was rejected too: it would refuse the tenant for as long as the freeze lasts. The records of the check's first two sightings were not kept, so either cause may explain them.

**Test.** `tests/api/test_shared_port.py::test_a_resume_at_the_limit_takes_the_place_of_its_connection_to_the_other`, and the three after it.

**Cost.** Both connections run until the next sweep, for 50 ms. In a handover each sweep looks at every stream.
