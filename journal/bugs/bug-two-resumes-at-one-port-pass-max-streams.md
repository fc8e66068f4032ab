# In a handover, a request on both processes took its tenant past `max_streams`

**Status:** fixed, but open for a process that is paused

**Found by:** the check of the promises (P63)

**How it showed.** In a roll, a client sent two resumes of one request to one port. Both flowed for 5 s, beside a third stream, at a limit of two.

**Cause.** A resume does not wait for its own earlier connection, which may be dead. Within one process that connection ends with `superseded`. At the port's other process nothing ended it.

**Fix.** The table that the processes share now says when each request's connection arrived. While a port is shared, each sweep ends the older of two connections if their tenant is over its limit.

**What is open.** A process that is paused for 2 s in a handover is [taken for dead](../limits-at-a-shared-port.md), so its successor gives its places away. If it wakes, the tenant is over its limit until those streams end. No fix has been tried. The records of the check's first two sightings were not kept, so either cause may explain them.

**Test.** `tests/api/test_shared_port.py::test_a_resume_at_the_limit_takes_the_place_of_its_connection_to_the_other`, and the two after it. The last is expected to fail.

**Cost.** Both connections run until the next sweep, for 50 ms. In a handover each sweep looks at every stream.
