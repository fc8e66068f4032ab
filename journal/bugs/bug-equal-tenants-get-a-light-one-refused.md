# Many equal tenants got a light one refused

**Status:** fixed

**Found by:** a model that read the manual and the journal (A38)

**How it showed.** Beside ten equal tenants that overloaded two simulated servers, 6 of a light tenant's 10 requests were refused.

**Cause.** A light tenant got its longer wait and second chance only beside a single tenant that asked for 70% of all tokens.

**Fix.** It gets them whenever the throttled tenants together ask for that much. Of 120 light requests on eight servers or a rack, one was refused, in the overload's first two seconds.

**Test.** `tests/scheduler/test_open_refusals.py`.

**Cost.** Light tenants make more offers in an overload, and some are served a second late.

**Since then** [room is kept](bug-a-flood-keeps-its-streams.md) from tenants whose long replies together fill the pods, too. A38 also said that conversations which have lost their context are refused turn after turn in an overload. That is the documented choice of shedding, which drops the costliest requests first.
