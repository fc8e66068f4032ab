# Floods, counted by work

All figures are simulated, on 108 tiered servers with `lanternfall+noise` unless stated, and each is one run. The machine was shared, and other parts of the scheduler changed between runs.

**The problem.** With 10,000 tenants using about 56% of the fleet, one more lifts demand to 150%, and a region goes dark. The others were 85.5%, 96.4% and 90.7% good under
floods of long replies, cold prompts and tiny calls. There were three causes:

- A tenant could have 70% of the fleet, however many others there were.
- The throttle counted prompt tokens. A flood of long replies has few, and cached prompts have many.
- The throttle eased until 5% of ordinary requests were refused.

Every scheduler also told every other about every active tenant: 261 MB/s at 216 schedulers.

## What would be enough

We first told the schedulers who the flooder was, and made all of its requests best effort. The others were then about 99.9% good under cold prompts and tiny calls, in runs
that we stopped early. With a cap on its streams too they were 99.97% good under long replies. So pods needed no change, and no stream had to be paused. The work was in naming the flooder.

| Step | Result |
|---|---|
| Judge by granted work | Rejected. Once held back, the tiny calls are granted 11 lanes, no more than the largest honest tenant asks for. So refused requests count |
| A flood is whoever asks for 1.5 times its max-min share | Others 99.93% under long replies. But `peak` at twice its load fell from 27,297 good requests to 19,627, since three of its four tenants were floods and shedding never ran |
| It must also ask three times as much as the next | 20,422. The last tenant has no next, so all four were floods. With that fixed, 27,367 |
| Apply it whenever there is any rival | A dominant tenant lost conversations for a rival that needed nothing. The old rule now stands while the rest use under an eighth of the lanes |
| Best effort alone, for cold prompts | 99.83%. But on eight servers only 88–90% were on time, since long prefills took every idle server. A cap that keeps 0.8 √lanes free gave 98–99% |
| A stream's life is its tenant's running time for each ending | It names a flood of long replies within about 20 s, before any has ended. It also named an honest tenant in a cold start, and tripled refusals. The estimate is now at most eight times the streams' mean age, and takes up to a minute |
| Cap long streams by what is spare this second | 97.81% on a new seed. Streams keep what a quiet second gave them. With a 30 s average, 99.28% |
| Count streams by decode time only | 98.25% over ten minutes, and 96.5% in the last four, as contexts outgrew memory. Counting memory too, 99.27% |
| Leave a flood's refusals out of its model's demand | With four models, 96.29% became 96.76% |

Without a flood, five seconds of `peak` at 1.2 times its load gave the same verdicts as before on four seeds.

## A full fleet's largest tenant

Five seconds were too few. Over 300 s on 18 tiered servers, with noise and no shedding, `peak` was refused two to three times as often as before these rules. A bisection led here. A few long
prompts made its largest tenant, which sends half, pass the tests by chance. The margin for a flood that has begun then kept it marked for as long as the fleet was full, once for 100 s or more.

| Good | Load 1.0, seed 101 | Load 0.95, seed 11 | Seed 12 | Others under `flood-cold-prompts` |
|---|--:|--:|--:|--:|
| `5f4403d7` | 97.51% | 99.58% | 99.69% | |
| The rules above | 95.28% | 99.29% | 99.25% | 99.97% |
| No margin in the test of its share | 97.49% | 98.89% | 99.25% | 99.97% |
| That, and the tests must hold for 4 s unless the overload is plain | 98.24% | 99.36% | 99.80% | 99.95% |
| **That, but only for a tenant that is not marked yet** | 97.55% | | | |

With the fourth row, a real flood on eight servers came and went, and only 95% of the others were on time. It marked nobody at load 0.95, so we did not repeat those runs for the last. Each cell is one run. The larger floods on this page were not run again.

## Messages

Each scheduler reports its eight heaviest tenants for each model, and a total, to one aggregator in its region. With one model, that is under 1 KB. The aggregator's load
grows with its region's schedulers, and no other node's does. Usage is fleet-wide, so capacity is scaled up from the pods that a scheduler follows to whole regions.
No flood has been run on a region of several cells.

## What is left

[The manual](../docs/tenants.md#floods) has the final figures. With four models on these 108 servers the others were 96.8% good under cold prompts, and 97.7% with the dark region
and no flood at all. Most of that loss is in the pool of the model that surges. With twelve models, and only a minute for the pods to be dealt out, they were 82.5% good. That run had no control. [Later runs](dealing-servers-to-models.md#floods) on 216 servers had.

Under tiny calls the flooder now gets half of what it used to, and about 13% of lane time is idle.
