# Limits at a shared port

**The problem.** In a restart, two processes serve one scheduler's port, and each allowed a tenant the whole of `max_streams` and `max_requests_per_s`. For 6 s the old one still takes a request on each open connection. So a stock client's one burst reaches both at once.

| Option | Verdict, by argument |
|---|---|
| Send each other the counts | Both admit a burst before either hears of the other's |
| The old process refuses limited tenants | A restart would fail calls, which is what a handover is there to prevent |
| A lock on one byte of a file for each stream | It is exact, but a frozen process keeps its locks, so its own streams could not resume. It cannot hold a rate |
| **A table for each process, in memory that they share** | Built. Each writes only its own, and counts a stream before it reads the others' |

A table counts only if its owner has marked it in the last 2 s, which covers a death and a freeze with one rule. The price is that a process which wakes may take its tenant past the limit until those streams end, and that a killed one holds its places for those 2 s.

Resumes that wait are not in the table, or one at each process would wait for the other for ever.

The memory is not passed with the listening socket. An interim that crashes and starts again binds the port afresh, and must still find the process that is draining. So every process offers it on a second abstract socket.
