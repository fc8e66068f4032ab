# Removing a region in good order makes other regions' hang-ups `unknown`

**Status:** given up

**Found by:** a model that tested the operator's procedures.

**How it showed.** A region was drained and its trio retired. Every hang-up whose deadline came after the drain was final as
`unknown`.

**Cause.** The time from a trio's last marks until its retirement is a gap.

**What failed.** We had each recorder's last mark say that it had stopped in order, and counted such a trio's retirement from
then. A model that tested this restarted the trio while it was cut off, had it complete resumes, and then destroyed it. Those
requests were final as `cancelled`, with no doubt, so we undid the fix.

**Why it is given up.** The log is the same in both histories, as long as a trio that restarts while cut off must serve
resumes. The record says that it is in doubt, and bills what it proves.

**Test.** The last two tests in `tests/records/test_regrouping.py`, of which the first is expected to fail.
