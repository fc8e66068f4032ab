# Removing a region in good order makes other regions' hang-ups `unknown`

**Status:** fixed

**Found by:** a model that tested the operator's procedures.

**How it showed.** A region was drained and its trio retired. Every hang-up whose deadline came after the drain was final as
`unknown`.

**Cause.** The time from a trio's last marks until its retirement is a gap.

**What failed.** We had each recorder's last mark say that it had stopped in order, and counted such a trio's retirement from
then. A model that tested this restarted the trio while it was cut off, had it complete resumes, and then destroyed it. Those
requests were final as `cancelled`, with no doubt, so we undid the fix.

The log is the same in both histories, as long as a trio that restarts while cut off must serve resumes.

**Fix.** A node cannot tell a stop from a removal, but the operator can. `recorders --remove` puts a notice in the log, and a recorder
that finds it as it stops closes, so it saves nothing more until the log lists it again. A flag on `drain` was the other option. But
Kubernetes and systemd restart a node that has drained, and then stop it with SIGTERM, which would leave it open.

**Cost.** Every recorder's orderly stop reads the marks once, as a pod's did. Without the store that takes up to 2 s.

**Test.** `test_a_trio_that_is_removed_in_good_order_leaves_no_gap` and the three after it, in `tests/records/test_regrouping.py`.
