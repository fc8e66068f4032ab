# Collecting when memory grows

**The problem.** Three leaks had one cause: a reference cycle of a few objects that holds something large, under a collector that we had told to run
seldom. With no key, 150 oversized bodies grew a scheduler by 640 MB, and malformed HTTP did the same to pods and controllers. Each replaced tenant left 48 MB.

**Finding them one at a time does not end.** We fixed those three, and then sent 18 kinds of bad input to every port with the collector off. That found
four more: every bad frame on a peer port, every 404 from aiohttp, a parser error that aiohttp queues and never answers, and a body that would not decompress,
which also logged a traceback each time. All are fixed where they arise. A library's next release may bring others, so there is a guard as well.

All figures are live, on one machine that was busy with other work.

| Guard | Result |
|---|---|
| Python's usual thresholds | Not tried. They count objects, and 150 bodies are only a few thousand |
| Collect once memory has grown by an allowance that rises with the last pause | **Failed the soak**, with up to 270 MB of growth. Garbage lengthens the pause, which raises the allowance, which makes more garbage |
| An allowance that rises with the objects that survived | Flat, but a scheduler on its way to 9,100 open streams stood still once for 123 ms |
| **Collect only for growth that the number of objects does not explain** | Chosen. A scheduler on its way to 10,600 open streams (519 MB) never collected. Quiet nodes pause for 2 to 5 ms |

The soak is `tests/cluster/test_bad_input.py`. With half a gigabyte sent to every port and the known cycles fixed, no process grew by more than 2 MB.

**What it costs.** A node reads its size four times a second. The allowance is 16 MiB and 512 bytes for each object, so a leak that nobody has found
can take some hundreds of megabytes of a busy scheduler before it is collected, and then costs a pause like the one above. So can an honest load of very
long prompts, which has few objects for its bytes. Neither was measured.
