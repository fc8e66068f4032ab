# Measuring a link from receipts

**Problem.** A gate must follow a fall from 10 Gb/s to 400 Mb/s within a second, knowing only what was
delivered. The usual answer, delivered bytes over wall time, only ever shows the rate that we chose to send at,
and it needs a full link to find the capacity. Idle links are the common case, and every probe is egress.

**Choice.** Each slice is written in one burst, so its time on the wire gives the line rate however slowly
slices are paced (`link/capacity.py`). Silence bounds the estimate from above while no receipt comes. All times
are the gate's own: receipts come from many pods, whose clocks cannot be compared.

All figures are simulated: two regions, 80 ms round trip, 20 seeds for the fall, the worst shown. "Follows" is
until the estimate is under 500 Mb/s. "Jitter" adds a uniform delay up to that much to every message (one seed);
the ideal time for 3 GB is 2.71 s.

| Slice | Follows | Revokes | Sees recovery | Idle probing | 3 GB with jitter of 2 / 10 / 30 ms |
|---|---|---|---|---|---|
| 5 ms | 0.67 s | 0.93 s | 10.5 s | 0.29% | 3.58 s / did not arrive / did not arrive |
| 20 ms | 0.78 s | 0.85 s | 5.2 s | 0.59% | 2.85 / 3.32 s / did not arrive |
| 25 ms | 1.00 s | 0.92 s | 5.2 s | 0.68% | 2.89 / 3.29 / 9.27 s |
| 100 ms | 3.97 s | 1.98 s | 5.6 s | 2.02% | 2.74 / 2.92 / 3.29 s |
| **25 ms, up to 100 as jitter grows** | 1.00 s | 0.92 s | 5.2 s | 0.68% (1.48% at 30 ms) | 2.89 / 3.38 / 3.70 s |

No fixed length works. Noise about as long as a slice makes the estimate fall, which shortens the slices,
which makes it fall further. So the slice grows with the jitter of the tiny probes. The price is that a noisy
path follows a fall more slowly.

With 25 ms slices, leaving out one part at a time:

| Left out | Effect |
|---|---|
| silence as evidence | follows in 1.12 s, revokes in 1.28 s |
| the limit on bytes in flight | 15.5 s of dead cache stranded in the link's queue, against 4.9 s |

Those 4.9 s remain: a round trip and a tenth of a second at 10 Gb/s is that long at 400 Mb/s, and bytes already
in the network cannot be recalled. Prompts and tokens do not wait behind them, but new cache does, and the
gate counts it when it admits.

**A wrong guess.** We expected evidence that fades with time to be enough. It was not when the fall caught a
slice half sent: that receipt came soon enough that the old rate still weighed in, and a second after the fall
the estimate was 650 Mb/s. A badly late receipt now wipes the memory.

**Probes.** A full probe twice a second would take 5% of every link. Instead a probe of 0.8 ms goes every
0.3 s and only raises doubt; a full one goes every 5 s or on doubt, from a bounded allowance. A tiny probe
also tells a dead receiver from a slow link, since it overtakes slices that were lost.

**A probe that crowded what it measured.** An overdue tiny probe used to call for a full one, sized for the rate before the fall: 31 MB into 2 Mb/s, which prompts
then shared for minutes. [An audit](audit-fourth.md) found it behind a test that had been changed to stop the gates. Now nothing large follows an overdue probe, and once it is
half a second late it is itself the measurement. Simulated, from 10 Gb/s:

| | Before | After |
|---|---|---|
| Share of a 2 Mb/s link that prompts put to use, from 0, 10 and 120 s after the fall (0.67 with no gate) | 0.18, 0.15, 0.15 | 0.21, 0.41, 0.43 |
| The same at 0.5 Mb/s, from 30 s | 0.06 | 0.06 |
| Follows a fall to 20 Mb/s, 2 Mb/s and nothing, worst of six | 1.22, 1.04, 1.04 s | 1.32, 0.88, 0.88 s |
| Sees each recover | 2.6, 0.1, 0.1 s | 2.6, 1.5, 0.5 s |

`herding` printed the same figures. The first seconds are no better, because even a tiny probe is 1 MB at 10 Gb/s, and a smaller one would not notice a fall to 400 Mb/s.
So the audit's test of those seconds still failed. That last claim proved wrong: see [collapsed links](collapsed-links.md).
