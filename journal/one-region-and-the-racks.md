# One region, and the racks

## One region of 1,440 servers

**The question, written before the machines were started.** [Both runs at full size](where-the-time-goes.md) mixed three things: a store with no majority, traffic between regions, and whatever
a region does by itself. One machine holds one cell, and so cannot show ten cells that share 60 schedulers. Does one region hold its load with a healthy store and no link? If it does not, why are
requests refused beside idle lanes, and what declares the failovers? We run for as short a time as gives warm caches, and keep every scheduler's metrics.

**The second question, written before its run on the same machines.** In the first run, the schedulers took two thirds of a core each while half of each machine was idle, and 19,186 streams moved between them.
Is a scheduler's one thread the limit? We repeat the run with 90 schedulers in place of 60.
