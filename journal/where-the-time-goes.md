# Where the time goes at full size

**The question, written before the machines were started.** One machine holds one cell, which is a sixtieth of the target. It cannot show what 60 cells, 15 link emulators,
a store in five regions and a real network add to a request, nor which machines are last and why. So before choosing what else to speed up, we ran all 8,640 servers at the full
22,000 requests/s, for as short a time as gives warm caches. We expected a miss: the records had not yet carried that rate on one machine, and twelve models held only 0.9 in simulation.
