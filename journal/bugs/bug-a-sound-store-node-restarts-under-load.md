# A store node restarted itself under load, though its disk was then found sound

**Status:** open

**Found by:** the logs of [a drill of 1,728 servers](../far-traffic-on-36-machines.md) at `4856a56b`, in one run of three. No fault was applied.

**How it showed.** About 260 s into the load, at 4,400 requests/s, one of five nodes logged "its copy of records-3 has lost messages", and ended its server. It was admitted 16 s later with the same disk, and set nothing aside.
That stream had no quorum 5 s and 22 s after the stop. Usage was at most 19 s behind, and ended exact.

**Cause.** It is not known. `Keeper.look` reads the files of a server that is writing and trimming them, and ends the server if two looks 0.3 s apart suspect one stream. We suspect that both looks raced a trim.
The message does not say which of its five tests failed. By reading, the abridged reports changed nothing in those tests for a log, so 0.4.0 may have it too.

**What to try.** Log which test failed, and for which numbers. Require the second look to find the same messages missing. No fix has been tried, and no test shows it.
