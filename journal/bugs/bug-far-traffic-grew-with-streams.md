# Far traffic grew with streams, and filled the links with packets

**Status:** fixed, and shown [on 36 machines](../far-traffic-on-36-machines.md), but not at full size

**Found by:** [the drill of 8,640 servers](../the-target-for-ten-minutes.md), and a model's study of it in simulation

**How it showed.** Each link had 21,000 to 62,000 connections. A far request took 80 frames and four dials, the links' machines dropped packets, and the store lost its majority.

**Cause.** Every scheduler had a connection each way with every far pod that it used, so few streams shared a frame. On a full link dials timed out and were made again. The simulator had neither dials nor packets, and hid all of this.

**Fix.** [Trunks](../trunks.md) between paired cells. The simulator can now count connections, wait for dials and limit a link's packets.

**Test.** `tests/link/test_trunks.py` bounds the dials and messages across a link, and shows that the same fleet breaks both bounds without trunks.

**Cost, and what failed.** [The design's entry](../trunks.md) has both.
