# On part of a core, a tenant's share of the CPU was no limit

**Status:** fixed

**Found by:** `python -m tools.audit.tenants`

**How it showed.** On three crowded cores, an honest tenant was 52 to 59% good beside a flood of pipelined scrapes (three runs), and 71 to 73% beside one of `/tokenize` (two runs). Up to a quarter of its requests were refused for want of CPU time.

**Cause.** A tenant's credit grew by half of the time that passed, and its work was charged the thread's CPU time. A scheduler with under half a core could never spend that credit. So the flood never waited, turns of the loop grew long, and each served only one new request.

**Fix.** Work also pays for the time in which it held the loop and waited for a core. That does not count towards the order in which tenants are refused, and never makes a caller wait for over a second. In runs that took turns with the old code, scrapes then gave 94.7% and 100%, and `/tokenize` 100%, with no refusal. The host took 24%, 12% and 6% of each core in those, and 21%, 9% and 22% in their partners.

**Test.** `tests/api/test_costly_input.py::test_a_flood_gets_half_of_the_event_loop_however_little_of_a_core_that_has`, and the one after it.

**Cost.** On a shared core, one of several tenants now gets half of the loop for its resumes and scrapes, as it does on a whole core.
