# One stream from abroad made its scheduler ping every scheduler of that region

**Status:** fixed

**Found by:** a model that counted the writes and connections across a link, in simulation and then on real processes.

**How it showed.** One healthy stream from a busy pod abroad added 11 writes a second across the link, and each was answered on a connection of its own. At 1,728 simulated servers, pings held 6,100 connections.

**Cause.** `PartitionDetector` pinged after 80 ms of silence, though a busy pod's frames are 200 ms apart. It also went through all of the region's schedulers in turn.

**Fix.** It pings after 220 ms. It asks one scheduler in each of two cells, and keeps to those two for as long as both answer.

It also pings those two every 30 s while a region is in use. Without that, their connections closed, and a ping that waited for two dials looked like a cut.

**What failed.** The first draft asked four fixed schedulers in turn, two at a time. Both of a pair could be in one dead cell, which would read as a cut. The second moved on only if the last ping was a round trip old, which is never so when the round trip is longer than the time between pings.

**Cost.** By the constants, a cut link is noticed up to 0.14 s later. That was not measured. Live, a scheduler made 20.7 writes a second at rest and 19.9 with the stream (one run, 2.6% steal).

**Test:** `tests/scheduler/test_partition_pings.py`. The old code sent 100 pings in its 10 s.
