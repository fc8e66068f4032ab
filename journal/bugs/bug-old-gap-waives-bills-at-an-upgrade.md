# An old gap in the log waived new requests at an upgrade

**Status:** fixed

**Found by:** a model that tested the operator's procedures.

**How it showed.** A restore had once lacked a file. At an upgrade from 4dbbd817, every request of about 11 s was waived and
in doubt.

**Cause.** [A gap is dated by the next horizon](bug-new-a-lost-verdict-is-billed-again.md). That release kept none, so the
first is the upgrade itself.

**Fix.** A gap that precedes every horizon is dated by the marks that follow it in the log.

**Test.** `test_a_gap_from_long_before_an_upgrade_waives_only_the_requests_of_its_own_time` in
`tests/records/test_lost_verdicts.py`.
