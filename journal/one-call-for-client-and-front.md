# One call for the client and the front

**The problem.** The shipped client and [the front](a-front-that-resumes.md) each had a machine that resumed, and the blocking and asyncio transports each had a loop around the client's. A rule had to be written
twice, and the front lacked several: it followed no refusal's hint, and knew nothing of proxies.

| Option | Outcome |
|---|---|
| The front uses the client's machine as it was | Not built. It took the HTTP library's request and response objects, whose cost is why the front had its own |
| One `Call` on plain headers, with a subclass for what only an SDK needs | Chosen |
| A loop for each driver | That would have left three copies |
| One loop, as a coroutine. The blocking client's steps never suspend, so one `send` runs it to its end | Chosen |

**Lines.** `client/` and `front/` lost 143 of about 3,500, where we had hoped for 900. The two machines shared less than their sizes suggested: the relay still needs 280 lines to carry bytes between two connections,
and 640 lines of the client are about uploads, slow name servers and the SDK's retries, which the front does not share.

**CPU.** The old and the new front ran side by side before one live cluster, at 60 replies a second each for 14 s, four times.

| ms a reply of 47 events | Old | New |
|---|---|---|
| At first | 2.69, 2.66, 2.58, 2.59 | 2.86, 2.74, 2.69, 2.70 |
| With no copy of a request that is not compressed, no search for a hint in most reads, and a few calls fewer | 2.31, 2.55, 2.53, 2.96 | 2.38, 2.54, 2.54, 2.92 |

An ordinary event never reaches `Call`, so its cost is unchanged. `Call` does no I/O, but it still reads the clock by itself.
