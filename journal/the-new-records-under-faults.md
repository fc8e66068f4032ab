# The new records under live faults

An outside checker recorded what clients sent and got, in 16 live scenarios on simulated engines at `ed7e40a6`: 52,092 requests and 273 faults. It found no wrong
token, no lost completion, and no final answer that changed. These are what it did find.

| Finding | Count | What we know |
|---|--:|---|
| A completed reply's end could not be fetched | 6, in four scenarios | In each, a partition lay between the scheduler that completed it and the one that was asked, until the deadline. The resume was in time for a copy, but too late to make the reply again. Every reply would have to be copied to every region before its ending is sent |
| `unknown`, since the scheduler died with the request's last connection open | 59 | The design allows this. The answer is final only after six hours |
| `unknown`, though the last connection was not open at a scheduler that died | 13 | Each names a scheduler that was killed. In the one that we read, a resume followed and timed out, and the first connection had no end. The rest were not traced |
| An accepted request timed out on overloaded servers | 3 | [A known issue](bugs/bug-a24-overloaded-servers-miss-deadlines.md) |
| The shipped client reported a `null` cache hit, and the record a number | 3 | A resume from before the first token does that by design. The checker cannot see that client's resumes, so this is not confirmed |
