# A digest that cannot be forged

**The problem.** An event id carried a CRC-32 of the tokens delivered so far, and a resume could send its text back to be prefilled.
A CRC is linear, so a client can find other text with the same one by elimination. With 31 of 70 tokens replaced, the reply went on from
the false text, ended early, and 200 delivered tokens were billed as 75 (live, one region, `30afe4a`).

Whatever replaces the CRC must be continued from any event by another scheduler, must not depend on how tokens were grouped into
events, and runs about 70 times a request on the hottest path.

| Option | Cost | Verdict |
|---|---|---|
| Ignore the text, and decode the reply again | A resume that has lost its pod waits as long as those tokens first took | Gives up a feature |
| BLAKE2s chained over each token | About 30 µs a request (estimated: 300 hashes) | Ten times the choice below |
| SipHash chained over each token | About 3 µs in C, but milliseconds in the Python fallback (estimated) | The fallback must give the same ids |
| A keyed polynomial, in the clear | One multiplication a token | Broken: one token and its digest give the key |
| The same, masked by a pad from the position | One more hash an event | An engine that is not deterministic can put two digests under one pad |
| **The same, masked by a pad from the id's own MAC (SIV)** | One more hash an event | Chosen |

**Measured**, on `write_rows` alone with four tokens an event, best of 30: 242 ns an event before, 286 ns after. That is 3 µs a request, or
0.1% of a scheduler's 3 ms. An event id is 7 characters longer.

**What it costs elsewhere.** Event ids of the old form are refused with `400`, so a stream that is open during an upgrade across this change
cannot move from an old scheduler to a new one. Request ids are unchanged.

The CRCs in `api/transcript.py` stay. They compare two runs of an engine, and no client supplies either side.
