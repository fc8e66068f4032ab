# Two nodes of one name, and counts that change

**The problem.** A node's quota on a link goes with its name, and needs no lease, so that streams cross regions while the store is away. Two things could
then put a link over its share: a node that runs twice, and nodes that divide the link by different counts. Both were handled only once the nodes had heard of each
other. And of two nodes of one name, the one whose clock was ahead survived, even if it was the one that was being replaced.

## The share

| Option | Result |
|---|---|
| A name is a lease in the store | Exact, but all traffic between regions stops when the store does. That breaks another promise |
| A newcomer sends nothing until the older node is known to have stopped | A dead machine and one that is cut off look the same, so a replacement would wait for ever |
| The gate holds back a quota only after it sees a name change hands | It cannot know for how long, and it never sees an old disk that is started out of the store's reach |
| **One spare quota on each link, always** | Needs no message at all. Chosen |

The spare is the largest quota of any node that the fleet file names, and comes out of the leased part. By arithmetic, it takes 3.6% of the bandwidth for KV cache on `laptop`,
4.0% on `lanternfall` at a twentieth of its size, 1.9% at full size, and 1.4% on `servers`. Its effect on goodput was not measured. It covers one duplicate in a region. No number
of spares covers every case, since a node that hears of no twin must act as if it had none.

For counts, the worst mixture can be worked out beforehand: each name runs with its largest quota, and nobody hears of anybody. `publish` refuses counts for which that exceeds the
share. It happens only on links that are nearly too narrow anyway, and two steps, shrinking first, get through. The gate stops leasing once it lists a node with other counts, and
the spare quota covers the second or two until then, if nodes are restarted one at a time.

`tests/link/test_share.py` asks that its flood fill a part of the link, so that it cannot pass by sending nothing. Two of its cases fell below that, at 47% and 59.8% of the
share against 50% and 60%, since the spare is idle. It now asks for the same parts of the share less the spare.

## Which node stops

Our first thought was the order in which the two first joined the store. That is wrong after a long outage, when the older node may be the second to join. Clocks do agree on the length of a
second, though. So a node states its uptime in each handshake, and writes its start on the store's clock into its member record. The one that has run longer stops. Starts that are
within 5 s of each other still go by incarnation, since a greeting may take that long to arrive.
