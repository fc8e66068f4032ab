# A24: More rented pods than `max_pods` exceeded a link's share

**Status:** fixed for pods that hear of each other, and given up for the rest

**Found by:** a model that read the manual

**How it showed.** Each pod that was started with `--rented` took a whole quota, however many there were.

**Cause.** Quotas went by the fleet file alone.

**Fix.** A pod that lists more pods in its region than there are quotas shrinks its own in proportion. Refusing such pods at their registrar was rejected, since a dead pod's replacement would be refused too, and each registrar counts by itself.

No fix is possible for nodes that cannot hear of each other, whether extra pods or a second pair with one name. Each sees what a lone node in a partition sees, and that one must go on sending. A place that each pod claimed in the store as it started would not help: a preempted pod and a cut-off one look alike, so either its place is given out twice, or no pod is ever replaced. Nor can a process be kept from freezing between checking a credit and spending it.

**Test.** `tests/runtime/test_crowded_regions.py`, whose second case is expected to fail.

**Cost.** Guests and pods that have just died count too, so a full region's pods can have a little less than their quota.

## The exact conditions of the limit

**Nodes that cannot hear of each other can put a link over its share.** That takes two pairs of nodes with one name, or more `--rented` pods than `max_pods`. Let the controller start rented pods. *Why:* A link's quotas are divided by name.
