# A front that resumes

**The problem.** A stock client's stream dies with its scheduler. A prototype proxy on the shipped client's transport kept 20 streams of 20, at 28 ms of CPU a reply. The aim was under 2 ms.

We considered relaying cheaply, and handing only broken streams to that transport. But a crash breaks thousands at once, and each would then cost 28 ms. So the front has its own small loop. It shares the API server's
HTTP connection, and the client's ejection, search and joining of events.

## CPU (live)

Replies have 300 tokens in 41 to 47 events. The machine's other cores were busy.

| Version | Replies a second | Run | ms a reply |
|---|--:|--:|--:|
| Callbacks on httptools, with no task for an event | 10 | 20 s | 4.20, 4.50, 4.70 |
| The same | 100 | 20 s | 2.79, 2.80, 2.98 |
| The same, on a core of its own | 100 | 12 s | 2.59 |
| With one match and one write for an ordinary chunk | 100 | 12 s | 2.41 |
| Also scanning for silence only while a scheduler is quiet | 100 | 40 s | 2.12 |
| The same, sharing three cores | 100 | 40 s | 2.10, 2.12, 2.21 |
| A bare relay of bytes on uvloop | 100 | 40 s | 0.96 |

**That misses the aim by 5 to 10%.** We guessed that the calls for each event were the cost, but the shortcut gained only 0.18 ms. The last step's gain is mixed with that of a longer run, which opens fewer connections
for each request. About 0.9 ms is the kernel's. The rest would need a native relay, or fewer events.

## Streams saved (live)

Three runs each, of 20 requests a second for 6 s before the fault, a fifth of them not streamed:

| | Exact | Errors | Longest gap |
|---|--:|--:|--:|
| No front, SIGKILL | 208 | 169 | |
| Front, SIGKILL | 352 | 0 | 0.27 s |
| Front, SIGSTOP | 354 | 0 | 0.57 s |

A test also cuts each dialect's stream at every 61st byte. Our first version of it expected Responses' numbers to have no gaps, and no second `response.in_progress`. A resume has both, by design.
The front is not in the fault campaign, and has not run before real engines, or through thousands of resumes at once.
