# Far traffic on 36 machines

**The question, written before the machines were started.** [At full size](the-target-for-ten-minutes.md), the machines that emulate the links were saturated with packets, and a quarter of the requests were not good.
The simulator says that a trunk between paired cells cuts the messages across a link by nine tenths. It charges no CPU and has no TCP, and one machine has no network whose packets can run out.
Does the trunk cut the packets and connections on real links, and are the links then no longer the limit?

The smallest fleet that can say has 1,728 servers in six regions, on 36 machines. Five links share each emulator's machine, which then has about the packets of one link at full size.
We run 0.4.0 and then the trunk on the same machines. The control is the trunk with each link on a machine of its own. If those two agree within a point, the links are no longer the limit.
