# X17: One tenant's costly text got another refused

**Status:** given up

**Found by:** the outside review of 0.2.0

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

A tenant used to stand out only above a fifth of a core, however little the scheduler itself got. Below that it went by
streams, and refused a light tenant with one stream beside one that took 90% of its time. That would explain those three.
The bar is now a fifth of what the event loop has had in the last second:
`tests/api/test_costly_input.py::test_a_light_tenant_is_served_beside_a_costly_one_however_little_cpu_the_scheduler_gets`,
`tests/api/test_saturation.py::test_it_knows_how_much_of_a_core_the_loop_has_had`. One whole run of
`tools.audit.tenants` since then, on three cores, kept every round.

With the attacked scheduler held to a third of a core, "tiny chunks" gave 86.5%, since accepting and closing each refused
connection was charged to nobody. A connection that its caller spoils now costs it 2 ms, and two runs gave 100%:
`tests/api/test_costly_input.py::test_a_connection_that_is_spoiled_costs_its_tenant_the_accepting_and_closing_too`.
That attempt did not help "all at once", and does it no harm: runs that took turns gave 69.5%, 66.5%, 79.0% and 96.5% without it, and
67.8%, 72.0%, 79.0% and 94.2% with it. The figure follows how much CPU the attackers get, and has been as low as 57.2%. That round opens about a thousand
connections a second, which must be accepted before they can show a key. Most of the bad requests were late. Some were
refused, since after the kill the honest tenant took half as much time as the attacker. The last case of the first test above
shows that, and is expected to fail. Refusing only the heaviest is no cure: its time goes on work that is refused already, so
nothing would be shed, and every open stream would fall behind.

That round once seemed to have fallen, from 71% at `02e2491` to 57 to 65% after later changes to the HTTP port. Runs that took turns did not show it. With the
attacked scheduler on a third of a core, `02e2491` gave 67.5 to 79.8% in six runs (mean 73.5), and the later code 61.7 to 87.5% in eight (mean 75.4). Without
its fixed receive buffer, the likeliest cause, that gave 73.3 to 79.8% in six (mean 76.7). So nothing was changed. A difference of a few points would not show in so few runs.

**Since then** [one fair queue](../refusing-at-the-headers.md) has replaced the rule about half of the heaviest tenant's use, and its tests. The case that was expected to fail passes, as
`tests/api/test_overload.py::test_a_light_tenant_is_served_on_time_beside_a_flood`. Connections must still be accepted before they can show a key.

**Cost.** Two readings of the thread's clock for each request.

**Known issue.** A scheduler that gets only part of a core, and is flooded with connections, serves honest tenants late or
refuses some of their requests (`429`), so give each scheduler a core of its own and limit new connections in front of it.

**Why the rest is given up (K19).** Until its key is read, an honest connection looks like a hostile one, and accepting and reading it is the cost. Behind a proxy all have one address too. So no rule in the scheduler can prefer the honest ones. `tests/api/test_overload.py` has the expected failure.
