# Checking every token without drowning the measurement

Peak is 7.5 million tokens a second, and each must be compared with a reference that is computed a token at a
time. The simulator has 400 us for a whole request, and live runs share a machine with the cluster. We aimed at
100 us a request for simulated clients and 1 ms for live ones. **We missed both**: about 250 us and 1.8 ms. All
figures are from a shared 32-core machine with a load average of 18-35, so trust the differences more than the levels.

## Reference replies

One reply cannot be vectorised, but many can, side by side. The cost is then a fixed price for each step of the
longest reply, so the batch size matters. Outlining, composing and joining a `peak` request took 74 us in
batches of 2,048 and 60 us in batches of 8,192; outlining alone takes 6. A batch must end before a conversation's
next turn, so `tool-loops`, with its quick turns, gains less: 123 to 112 us.

A next turn needs the last reply. At 100,000 requests/s some nine million conversations are waiting, and their
replies would fill about 20 GB (by arithmetic). Keeping three integers for each reply, and writing it again with
the batch, takes a small part of that.

## Simulated clients

We first checked each delivery as it came, with some twenty numpy calls, expecting a scheduler to deliver twenty
times a second. It delivers within 4 ms of each frame, so tables were small and the calls were the whole cost.
Now rows are put aside, and those of all schedulers are checked together once a second. Both versions gave the
same score. Sampled over `peak`, scale 0.1, load 0.5, 24,300 requests, in us a request:

| | Checking | All of `bench/` | Whole simulator |
|---|---|---|---|
| Each delivery | 140 | 317 | 1,672 |
| Once a second | 66 | 249 | 1,553 |

What is left is 87 for sending (which includes SHA-256 of each new block) and 82 for reference states and replies.

## Live clients

Prompts are made of three-letter words, which are four bytes and one token each, so text and ids are slices of
one corpus and nothing is tokenised. That makes the scheduler's tokenising a little unlike English: few distinct
words, and no punctuation. A reply comes in about 45 writes, and reading those is the cost. Generators ran side
by side against one cluster (`peak`, scale 0.05, about 200 requests/s each), one run of each pair:

| Change | CPU, ms a request | Against | p99 lag, ms |
|---|---|---|---|
| Sleep 2 ms in each turn of the loop, to read more at once | 1.75 | 1.92 | 12, against 6 |
| Sleep 5 ms | 1.69 | 1.92 | 17, against 6 |
| Note reads as they come, parse them at the end; look text up in a byte array | 1.76 | 1.99 | 4, against 3 |

We expected the sleeps to halve it. They gave a tenth and blurred the timing, so only the last change was kept.
Two fifths of what remains is in waking up and reading. At this cost 2,500 requests/s take about 4.4 cores.

## The generator once failed the system

Live `peak`, scale 0.05, load 0.5, 20 s of warm-up and 60 s measured, was twice not held. We blamed the busy
machine, but an idle probe beside the second run never stalled for more than 26 ms, and no step of composing
took over 11 ms. Our best explanation is that composing a batch ran a generator flat out, in a process that was
already nearly half busy and had to share its core. It now composes a third of the time, ten seconds ahead, and
takes 220 requests/s rather than 350. We changed those together, so we do not know which one mattered.

| | Seed | Good | p99 gap, ms | p99 lag, ms | Load average at the end |
|---|---|---|---|---|---|
| Before | 0 | 99.93% | 300 | 115 | 38 |
| Before | 0 | 97.06% | 412 | 541 | 34 |
| After | 0 | 100% | 225 | 10 | 31 |
| After | 1 | 100% | 215 | 7 | 28 |

The system delivers every 200 ms, so only 50 ms of the allowed gap is left for all the jitter of a machine.

## A check on the checkers

Replaying Mooncake's conversation trace, fast enough for nothing to expire, hit 37.3% simulated and 37.1% live.
Its infinite-cache figure, worked out from the hash ids alone, is 37.4%.

The test that kills every scheduler at once found that a restarted one answered `503` while it knew its pods'
names but had not yet heard from them. It now waits.
