# A store node restarted itself under load, though its disk was then found sound

**Status:** fixed

**Found by:** the logs of [a drill of 1,728 servers](../far-traffic-on-36-machines.md) at `4856a56b`, in one run of three. No fault was applied.

**How it showed.** About 260 s into the load, at 4,400 requests/s, one of five nodes logged "its copy of records-3 has lost messages", and ended its server. It was admitted 16 s later with the same disk, and set nothing aside.
That stream had no quorum 5 s and 22 s after the stop. Usage was at most 19 s behind, and ended exact.

**Cause.** The keeper reads the files of a server that is writing and trimming them. It ended the server if two looks 0.3 s apart suspected one stream, for whatever reasons.
A file grows page by page during one large write, so a look can find half a message. A trim can also overtake a look, which then finds a gap in the middle of the log.
The drill's log does not say which it met.
We looked 2,048 times at one sound server that took 250 KB messages and was trimmed. 95 looks found half a message, and none a gap. The old rule would have ended that server twice in 40 s, and the new one never.

**Fix.** A doubt now names its evidence: the file and the byte, or the first number that is missing. Only the same doubt in two looks ends the server, and the message gives it. A file's unreadable end must last 5 s, since a starved server can stand still in one write.

**Test.** `tests/cluster/store/test_replicas.py`, from `test_a_keeper_takes_no_write_that_is_under_way_for_a_loss` on. It also requires that each harm still ends a server that goes on writing.

**Cost.** Damage to a message that the keeper had not yet read, at the very end of a file, ends the server after 5 s instead of 0.3.
