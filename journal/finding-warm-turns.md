# Finding warm turns

## The problem

"Good" lets a cached 68,000-token turn wait 19 s, so it cannot see a fleet that loses its conversations. "Held for all" therefore asks that warm
turns be prompt. The scorer cannot take the system's word for what was cached, since a lost cache would then excuse itself. It has to work from the
prompts and the clients' clocks, for 16.5 million requests in a full run, which dozens of processes send.

## Options

Sizes are bytes of log for each request, on `target` and on `agents` (54,738 and 15,095 requests at scale 0.0125, with replies taken to be good).

| Option | `target` | `agents` | Verdict |
|---|--:|--:|---|
| Call a turn warm if its conversation had a recent one | 0 | 0 | Wrong. It misses questions about one document or under one system prompt, and traces with no `session_id` |
| A table of recent prompts in each generator | 0 | 0 | Wrong. The score would depend on `--processes`, since another process may have sent the earlier prompt |
| Log a fingerprint of every block, and join the logs at the end | 124 | 1,189 | Exact, but 2 GB and 3.7 GB for a full run |
| Log only the last block boundary in each piece of the prompt | 44 | 349 | Exact, since two prompts part only where a piece ends |
| **Also stop at the first prefix that this generator knows to be warm** | **36** | **84** | Exact, since only the longest warm prefix counts. Chosen |

The first two were rejected by argument, and the next two are counted from the prompts of the last.

Fingerprints and logging take 19 µs a request on `target` and 119 µs on `agents`. A fingerprint is the reference model's sum over the tokens, which
was already in C. Joining 16.5 million requests took 13 s on one busy core, in a process that peaked at 2.4 GB. A test compares the join with a
search of every pair of prompts, on three workloads, with one generator and with seven.

## What the definition left open

- **A block is 512 tokens,** as in a trace, and not the engines' 128. A trace gives a prompt's last, partial block an id that the next turn does not
  repeat. With blocks of 128, three agent turns in four would not begin with all the whole blocks of the turn before.
- **A prompt with no whole block warms nothing.** Otherwise it would warm every later turn.
- **If several earlier prompts fit, the longest counts,** which gives the strictest limit.
- **A tenant's band is the number of digits in its count of requests,** after the warm-up.

## What surprised us

We expected warm turns to be mostly follow-ups, which are half of `peak`. In fact 83% of its requests are warm (simulated, scale 0.05, load 0.7). A
short question under a popular system prompt has no whole block of its own, so it warms everything else under that prompt.

On that run, which is `make bench`'s load, every older field equals what it was just before this change. The last release differs from both in
the ninth digit of the dollars and the eleventh of the lane time.
