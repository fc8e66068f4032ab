# A running request says that it is waived

**Status:** open

**Found by:** a model that ran the check of the promises (P38 and P43)

**How it showed.** In plain use, the look-up of a running, unstreamed request had `waived: true`. Its final answer was billed in full.

**Cause.** An open connection with no position on record owes nothing so far, which counts as waived, and `lookups._unsettled` leaves that field in.

**Fix.** None has been merged, for lack of time.

**Test.** None yet.
