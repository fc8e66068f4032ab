# Choosing which try of a call is billed

The first try to complete should carry a call's bill. Recorders ship every 0.25 to 1 s, and after an outage in any order, so
the log's order is not that of completion. Two settlers that overlap must still choose alike, or the call has two bills. These
options were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Wait only if the log shows another open try | A short try can be wholly unshipped when the next one's verdict is due |
| Hold each claim for a second by the settler's clock | Two settlers could then choose differently, and it does nothing after an outage |
| Wait until the marks cover the completion | Marks trail by 2 to 4 s, so no keyed reply would be final in the promised 3 s. A partition would stop them all |
| Mark twice as often | It doubles the appends that every store node syncs |
| Have each mark say how far its recorder has shipped, and wait for that | Chosen |

A mark trails the time only so that stamps on their way can still be taken. What has been shipped needs no such margin. A
trio's recorders now take turns to mark, and each passes on what its peers' beats say, so the trio speaks every 0.67 s.

At first each recorder spoke only for itself, which [was too slow](bugs/bug-keyed-calls-are-final-late.md). These are the
seconds from a reply to a final look-up on `laptop`, so they include the look-up's own reads. Each live run had 60 samples of
each kind, on three cores of a crowded machine.

| | Keyed, in virtual time (most) | Keyed, live (median, p90) | No key, live |
|---|--:|--:|--:|
| Two marks of each trio | 3.3 | 2.8, 3.6 | 1.5, 2.4 |
| One mark, and quicker shipments (chosen; two runs) | 2.3 | 2.6, 3.8 and 2.4, 2.8 | 1.6, 2.6 and 1.6, 2.1 |
| The same, with one more mark after each shipment | | 2.6, 4.9 | 1.9, 2.8 |

The extra marks gained nothing that we could measure, and double a small fleet's appends, so we took them out.

A trio that has been silent for 15 s is left out, and after that only [a correction can move the bill](moving-a-calls-bill.md). That time is
counted from the marks in the log, and one step counts for 5 s at most. So an outage of the store, in which all are silent, leaves each trio time to ship its backlog.

A settler of an earlier release goes by the log's order. If one runs beside a new settler, or dies between the verdicts of two
such tries, a call whose tries were shipped out of order can be billed twice or not at all. Finishing an upgrade of gates and
controllers ends that.
