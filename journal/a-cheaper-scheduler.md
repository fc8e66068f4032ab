# A cheaper scheduler process

**Problem.** A scheduler took 3.4 ms of CPU for a `peak` request at full size, against a target of 2.5, and 36 KB for an open
stream against 30. Nobody had timed a first token on a busy one.

Figures are live unless marked. The tables are from quiet 32-core AMD virtual machines, three runs each. The profiles are from an
Intel one that other work overloaded, so take them as proportions.

## What the profile said

We had written that delivery was "most of it the write itself", and that a native loop could save little. That was wrong: the
kernel was 27% of the process, the interpreter 46% and numpy 8%. The process wakes hundreds of times a second with cold caches, so
what costs is how many different calls a wake-up makes, not how much they do. Accepting a stream is a few dozen lines, and took 160 µs.

## What changed

- **Two native calls for a table of tokens.** `sift` checks and logs the rows; `write_rows` spells, signs and writes them. Event ids
  are the same byte for byte, so releases can be mixed.
- **A reply is one `bytearray`,** whose length is the position. That removed a 2 KB page for each slot, and a module.
- **An accepted prompt is shelved** at 17 bits an id (18 µs), since only a failover reads it again.
- **A pod's status goes with its frames,** so both take one write and one wake-up. Simulated at scale 0.05, above capacity: 96.2, 96.1
  and 96.8% good with it, and 96.3, 95.4 and 97.3% without. Ten cold seconds differ by up to 3.4 points, either way.
- **Frames are written in slices,** a lone frame or a first token waits for no timer, and the `200` shares a write with the first id.

These went in together with native hashing and look-ups ([simulator-speed.md](simulator-speed.md)), so their shares are not known.

| CPU ms a request | Tokens a write | Before | After |
|---|--:|---|---|
| One full-size region: 88 pods, 6 schedulers at 135 requests/s each | 3.9 | 4.05, 3.86, 4.16 (`291540a`) | 2.74, 3.41, 3.14 (`22f0a95`) |
| Scale 0.1, load 0.9, 25 s after 35 s; too cold for either to hold | 4.3–4.4 | 4.02, 3.83, 4.08 (`7c00cd5`) | 3.35, 3.43, 3.17 (`7c0ff89`) |
| `peers --trials probe` | 4.3 | 3.9, 3.7, 3.7 (`291540a`) | 2.6, 3.0, 2.7 (`22f0a95`) |
| smg, in those same runs | 4.3 | 5.1, 5.4, 5.2 | 5.1, 5.9, 5.6 |

The first row's pods had a steady 45 ms step, and its largest scheduler went from 374 to 340 MB. smg was level with us on the Intel
machine and is dearer on these, so part of "half of smg" is the machine. **2.5 ms is not reached here.** On a scheduler that is
70% busy, half of what is left is in the kernel, where a request is some 70 writes.

## First tokens at 70% CPU

    lanternfall peers --trials busy --modes regular --contenders lanternfall

Four instant pods, so each frame has about a thousand rows. The times are a client's, and include it and the pod: on an idle
scheduler they are 3.7 ms and 5–6 ms.

| | Requests/s at 69–74% | p50 ms | p99 ms | KB a stream |
|---|---|---|---|---|
| `291540a`: a frame at once | 234, 219, 240 | 14.7, 10.9, 18.7 | 112, 113, 356 | 30, 28, 31 |
| Slices of 128 rows | 326, 264, 265 | 7.1, 8.7, 6.9 | 17, 21, 18 | 20, 19, 17 |
| Of 32, and all that has waited 25 ms at once | 337, 339, 335 | 3.8, 3.7, 3.8 | 79, 55, 96 | 21, 21, 20 |
| Of 32, and 150 ms (`009b73b`) | 290, 260, 276 | 3.8, 4.0, 3.7 | 13, 25, 8 | 19, 19, 18 |

Each row's runs were on a machine of their own, except the first two, which alternated. One slice a turn would let a flood of requests
hold tokens back without limit, hence the longest wait. Our first choice for it was shorter than a large frame takes to write, and
brought the stall back. The 10 ms target was met in one run of three; we have not traced the rest of the tail.

## Not done, and why

- **`send()` from C.** The event loop's own code was 3–4% of the process. Calling its transport keeps TLS and back-pressure as they
  were, and C can never hold a closed or reused descriptor.
- **Shorter ids, or another signature.** BLAKE2 was 0.3%; the cost was the Python around it.
- **Fuller writes.** 230 ms between frames would save a tenth of them, but the p99 gap is 208–216 ms of the 250 allowed. We kept the slack.
- **Huge pages.** Two pairs of schedulers in one run: 2.32 against 2.29 ms, and 2.17 against 1.99. That is within the noise.
- **The tokenizer's timing leak between cache domains** stayed. We found no way to part or switch off fastokens' cache of words, short of
  an engine for each domain, which is [what we did later](a-tokenizer-for-each-domain.md).

## Found on the way

Moving the status broke the story of a small tenant in a flood. Started at 20 different phases (simulated), the old code served that
tenant 65–100%, 80% on average, and met the story's 95% only at the story's own phase. Fairness eased by 7% of *all* traffic a second,
when a sixth of it fitted. It now steps in proportion to what is let through: 80–100%, 94% on average, and 95% at 13 phases. The two
constants were chosen among five pairs on that same story.
