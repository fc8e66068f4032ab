# X17: One tenant's costly text got another refused

**Status:** partly fixed

**How it showed.** Beside one tenant's `/tokenize` calls, up to 85% of another's requests were refused. Long integers
stalled every stream for 0.5 s.

**Cause.** No piece of work was charged more than 0.1 s, and a saturated scheduler refused whoever had most streams.

**Fix.** Work is charged its thread's whole time. A saturated scheduler refuses the tenants who have lately used most of
its time, `/tokenize` included, and goes by streams only if none stands out. A body may have a million digits.

Review found that a crowd of connections with tiny chunks held the event loop, since a first read cannot wait: beyond 64
such chunks, a caller that is out of CPU time is now refused. Such work could also run up hours of debt, during which
scrapes were refused. Debt now ends 10 s after the work.

**Test.** `tests/api/test_costly_input.py::test_long_work_is_charged_in_full` and the tests after it.
`costly_text_gets_others_refused` now exits with 0: 160 of 160 are served.

A whole run of `tools.audit.tenants`, on four shared virtual cores, broke two rounds. "Tiny chunks" gave 96.7% and 92.0%
before the bound on them, and 91.0%, 100% and 100% after. "All at once" gave 85.2% and 99.0% before, and 90.7% and 99.5%
after. The cores had almost no idle time in the failing runs that were watched, and the host took almost none from the
last run, but that does not prove that the machine was the cause. Most refusals were for want of a pod, just after the
kill. Three were for want of CPU time.

What is left would explain those three, though nothing shows that it caused them. A tenant stands out only above a
fifth of a core, however little the scheduler itself gets. Below that it goes by streams, so it refuses a light tenant
with one stream, and serves the one that takes 90% of its time.
`tests/api/test_costly_input.py::test_a_light_tenant_is_served_beside_a_costly_one_however_little_cpu_the_scheduler_gets`
shows this with given figures of use, and its last case is expected to fail. No fix was tried. The best lead is to
measure a tenant's use against the time that the event loop really had.

**Cost.** Two readings of the thread's clock for each request.

**Known issue.** An overloaded scheduler that gets so little CPU that no tenant uses a fifth of a core refuses the tenants
with most streams (`429`), even if another's costly requests are the cause, so give each scheduler a core of its own.
