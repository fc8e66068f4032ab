# Pools of capacity

A region had one kind of pod, on spot or on demand. People own some GPUs, reserve others and rent several kinds, and
`engines` could not be used with `rents_engines`.

## Where a pod's pool is written

| Option | What it would change | Chosen |
|---|---|---|
| A field in `LaunchOrder`, `Load`, `Usage` and `Member` | Both providers' stored books, the pods' rows, and every start script, which would have to pass it on | No |
| The pod's name, as in `us-pod-l40s-7` | Nothing stored or sent. A pod knows a neighbour's kind before it has heard of it | Yes |

The price is that a pool's name cannot have the word `pod`, and that a pod from before the pools has none. Such a pod keeps the region's profile, and counts in the first rented pool.

## The sizer

A region that lists no pools has two, `spot` and `on-demand`, so there is one path. The vector of `dpp` went from two entries for each region to one for each pool, in the old order.
A simulated day on `servers` printed the same figures before and after, as did 11 fluid days under three sizers. The controller of 8,640 servers took 25 ms of CPU a second, against 26 before (single runs).

- **Load has to be weighted where it is summed.** A busy slow pod is less work than a busy fast one, so each scheduler sums its pods in the region's own profile. The observer then divides by the mean pod, and all that counts pods stays right.
- **Moves of one pod for one pod cannot change kinds,** since one small pod in place of a large one leaves the fleet short. So the search also exchanges equal capacities.
- **A reclaim is taken to strike all of a region's spot pools alike,** in the sizer and in the emulated market. Nothing is gained here from spreading that risk.

## Engines that cannot share KV cache

The planner pairs only pods of one kind, and each pod checks the same for itself. One decode pool for the region would leave a kind with no decoder, so each kind has its own. In
`test_pools_campaign.py` even one odd server among four takes its share of both jobs.

On real vLLM, engines with blocks of 128 and of 32 tokens passed the identity check, and twelve hand-offs from the first to the second gave the engines' own tokens. One with
`--kv-cache-dtype=fp8` was refused by that flag, though its logprobs were within bfloat16's noise. A pool with a `kv_group` is now excused that flag. It stays in the proofs that a hand-off needs.

## What a second reading broke

| Case | What happened | Now |
|---|---|---|
| Three idle owned engines of one model, and a request for another | Nothing was ever rented, since the sizer took owned pods for any model's capacity | A model's need is at least its owned pods, in the mean pod's size |
| A pool removed or renamed | Its pods stayed for good, with another pool's price, speed and kind of KV cache, and `stop` was told the wrong pool | `publish` refuses while it has pods |
| A region of rented pods given only a reserved pool | The rented pods passed for the reserved ones, at no cost. Ten of twelve were still there after 20 minutes | Likewise |
| A reserved pool added to a region at its quota | It was never filled | A tenth of the pods make way at a time |
| One pool's absurd quote | The region's other pools kept their old prices too | Each price is judged by itself |

Replacing a removed pool's pods unasked was the other choice. But no node would know their speed or their KV cache any more, and `max_pods = 0` already replaces them safely.

## What it saves

`python -m lanternfall_lab.studies.sizing.pools` has three regions, each with four reserved servers, and a large and a small spot server at the same list price for their work. Figures are dollars for a million
good requests, without the reserved servers, which every variant has. All are *simulated*, one run for each seed.

| Seeds, and a day's length | Both kinds | Only large | Only small | Threshold on both |
|---|---|---|---|---|
| 7301 to 7303, 1,800 s, first code | 1,968, 1,759, 1,733 | 2,018, 1,793, 1,906 | not run | at `target=0.76`: 1,923, 1,761, 1,655 |
| 7311 to 7313, 1,200 s, with the first repair | 1,450, 2,041, 1,526 | 1,312, 1,927, 1,477 | 1,672, 2,202, 1,688 | 1,507, 2,115, 1,748 |
| The same, with both repairs | 1,343, 2,037, 1,489 | the same | the same | the same |

**The first repair: the slowest servers decode first.** Idle servers joined the decode pool in the order of their names, so the large ones decoded, and long prompts were late on the small ones.
On seed 7301 this alone took misses from 0.28% to 0.08%, and the cost from 1,968 to 1,852.

**The second: buy the cheapest work first, and give it up last.** Demand moves by less than a pod in most slots. So the small server won order after order even where its work was dearer, and the large one was retired
first. This alone saved 7%, 0% and 2% on the seeds on which it was found. In the fluid model it saved nothing (1,648 against 1,640, on 36 seeds).

**The aim of beating the best single kind was missed on those three days, by 3%.** On seed 7311 the large server was cheaper in every region on average, and on 7312 in two of three, so there was little to choose. The mixed fleet also starts
half on the wrong kind, and replaces a pod only for a saving of about 40%. Three short days mostly measure the draw of prices: on 36 fluid days (seeds 101 to 136) the ratio of one day to the large kind's ran from 0.55 to 1.23. The means there were 1,648 for both
kinds, 1,840 for large, 1,808 for small and 1,829 for the threshold.

### Eight new days

Seeds 7321 to 7328 ran at `6950530d`, with no further tuning. Three were planned at first, and the other five were queued before the mix's figures on those were read.

| Seed | 7321 | 7322 | 7323 | 7324 | 7325 | 7326 | 7327 | 7328 | Mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Both kinds | 1,534 | 1,297 | 1,497 | 1,561 | 1,677 | 2,040 | 1,476 | 1,802 | 1,611 |
| Only large | 1,497 | 1,213 | 1,356 | 1,512 | 2,626 | 2,218 | 1,814 | 1,970 | 1,776 |
| Only small | 1,734 | 1,502 | 1,894 | 1,545 | 1,647 | 2,116 | 1,370 | 1,772 | 1,698 |
| Threshold on both | 1,853 | 1,618 | 1,553 | 1,648 | 1,810 | 2,266 | 1,895 | 1,742 | 1,798 |

On seed 7328 neither the mix nor the small kind alone was held (worst minutes of 93.6% and 94.6%). The mix's two bad minutes followed a reclaim of two thirds of the region in which it had 35 of its 37 rented pods. The large kind had almost none there.

**The mix loses a little on many days, and wins much on a few.** On 32 fluid days (seeds 101 to 132) it cost more than the large kind on 13, and 0.89 times as much on average. It beat a day's better kind on only one simulated day of the eight.

- **It does not switch too eagerly.** In the simulated trace of seed 7311, it booted pods for growth and after reclaims, and hardly ever to change kind.
- **Some days have nothing to win.** A fleet that changed kind at once and for nothing, in the two cheapest regions, would pay 1.00, 0.98 and 0.84 times the large kind's prices on seeds 7311 to 7313. Over 400 seeds that is 0.85, with a deviation of 0.11.
- **A pod outlives the price that it was bought for.** In the fluid trace of seed 7323 the mix ordered small servers at $13.5 and $15.5 for a large one's work, and still had them at $20.7. A price lasts about ten boots, so replacing them seldom pays.
- **No rule was found.** Retiring a pod is charged for its cache at its own price, so the dearest are the hardest to replace. Charging the fleet's lowest price instead cost 1.006 times as much, and the region's lowest 1.001 (± 0.003, on those 32 fluid days).

## Wrong guesses

- **A threshold that always moves to the cheapest kind is a straw man.** In the fluid model it cost 2,058, against 1,801 if it moves only to save half (12 seeds, `target=0.72`). The baseline now does the latter.
- **A longer `tenure` should make `dpp` switch more readily, and so save.** At 6 in place of 3 it cost 1,720 against 1,710 (fluid, 12 seeds).
- **`dpp` at its defaults does not beat a tuned threshold,** since it keeps 45% for a surge that `day` never brings. On seeds 7301 to 7303 it cost 1.02 times `target=0.76`. With `surge_share=0.2` it cost 0.83 times, but held only two days of the three (first code).

## Spreading spot pods

On seed 7328 the sizer had nearly every rented pod in one region. It does count large reclaims, but they are too rare to outweigh a low price. Now a region's spot pods count as dearer by the list price, beyond
its own need and 42% of the fleet's. Three quarters of that share is about the room that is kept for a surge. No other share was measured here.

| Days | Dollars for a million good, before and after | Worst minute, before and after |
|---|---|---|
| Seed 7328, for which it was made, simulated | 1,809; 1,595 | 94.8%; 99.4% |
| Six new simulated days, 8401 to 8406 | 1,753; 1,765 | 99.7%; 98.2%. All were held, and three did not change |
| Ten new fluid days of three hours, from 8601 | 1,675; 1,711 | 96.0% in both. Four days were better, and none worse |
| 24 seeds of `test_pools.py`, fluid: one cheap region loses 50 to 70% of its pods | 1.3% more dollars | Three were 73 to 88% good; all are 99% or more |
| `day` for 24 hours on 216 servers in six regions, fluid, 4001 to 4003 | 2,624; 2,625 | 82.8, 90.7 and 99.1%; **80.9, 89.1** and 99.1% |
| The same on 9101 to 9103 | Unchanged | 95.7, 99.3 and 97.2%; **91.0,** 99.5 and 97.2% |

**It is insurance for a fleet of few regions, at 1 to 2% of the rent, and no gain on six.** There no region had over 49% of the pods anyway (4001 to 4003), and the bad minutes that were traced before came from overlapping reclaims. Three of those six days got worse, and we did not trace why.
We kept the rule because the loss that it prevents is far deeper. Where the other regions' spot costs three times as much, it rents on demand there, and one such case cost 59% more.

- **The first form took 42% of the fleet that was rented.** That pays the sizer to rent idle pods elsewhere: beside a region with a large minimum, at low prices, it rented 25 and doubled the bill. A test now has that case.
- **Two regions are left alone,** since one must hold half, and losing most of that is more than the reserve. That is a known issue. The rule is also off with `surge_share = 0`, which leaves no reserve to fit.
- **The rule was tried on two regions,** on seven fluid fleets in which one region's spot costs 30 to 80% of its list price, and loses 50 to 70% of its pods. No form was adopted, since the only one that holds costs up to a third more on every day.

  | A region's spot counts as dearer beyond | The three worst of the seven minutes | Dollars, over those with no rule |
  |---|---|---|
  | No rule | 66, 85 and 91% | |
  | Its own need, or half of the fleet's | 92, 94 and 98% | 0 to 25% more |
  | 42% of the fleet's need | 98, 100 and 100% | 0 to 36% more |

- **A weaker rule lost too.** A later trial charged only a part of the list price, to spread pods where that is cheap. It gains little there, since the sizer already spreads them, and where one region is far cheaper it costs nearly as much as the whole rule. These are single fluid runs, with a reclaim of 65 to 70%.

  | The cheap region's price | Worst minute with no rule | With 0.3 of the list price | With all of it |
  |---|--:|--:|--:|
  | 0.3 | 69% | 87%, for 66% more dollars | 92%, for 72% more |
  | 0.4 | 66% | 84%, for 22% more | 92%, for 25% more |
  | 0.55 | 86% | 89%, for 2% more | The same |
  | 0.7 | 91% | No change | No change |

  One of two regions holds at least half of the spot pods, so losing 70% of those takes 35% of them. No placement holds that within the reserve, and every rule that does must buy dearer pods all day.
- The campaign with pools reaches the rule, on 4 of its first 24 seeds.

## Two kinds against one

    python -m lanternfall_lab.studies.sizing.pools out --seed 8401 --seeds 6    # simulated, with the sizer of 9a1e0a30

Three regions each have four reserved servers, and [pools](../docs/controller.md#pools) of a large and a small spot server whose prices move apart. A day lasts 20 minutes, and nothing was tuned on these.
The figures are dollars for a million good requests, without the reserved servers. Every day was held.

| Seed | 8401 | 8402 | 8403 | 8404 | 8405 | 8406 | Mean |
|---|--:|--:|--:|--:|--:|--:|--:|
| Both kinds | 1,980 | 1,763 | 1,869 | 1,663 | 1,424 | 1,887 | 1,765 |
| Only large | 1,779 | 1,739 | 1,979 | 1,843 | 1,552 | 1,737 | 1,771 |
| Only small | 2,698 | 2,239 | 1,884 | 1,733 | 1,742 | 1,842 | 2,023 |
| Threshold on both | 2,036 | 2,093 | 2,142 | 1,891 | 1,713 | 1,940 | 1,969 |
| Both kinds, before that rule | 1,951 | 1,751 | 1,869 | 1,636 | 1,424 | 1,887 | 1,753 |

| The mix's cost, as a multiple of | These 6 days | The 8 days at `6950530d` |
|---|--:|--:|
| The best single kind over all days | 1.00 | 0.95 |
| Each day's best kind, chosen in hindsight | 1.02 | 1.03 |
| `threshold`, at its default, on the same pools | 0.90 | 0.90 |

**The mix beats the threshold, but is not shown to beat the best single kind.** It insures against choosing the wrong kind, which was the large one on those eight days, and the small one on these six.
A tuned threshold is [about as cheap](#wrong-guesses) as `dpp`.

## What 3,400 more seeds found

Twenty of about 3,400 seeds from 706,000,000 failed. The few hundred that ran when pools were built had shown neither fault.

- **Nineteen refused or starved requests beside an idle decode pod.** A prefill pod whose kind has no decoder in its region gets no work, so it was always among the region's lightest pods, and the planner drew no other. Such pods are now left out of that list.
- **One told a reserved pod to leave.** For one slot the pod seemed to have changed its model already, while the change was still among the controller's intents. Its drain then named neither a role nor a model, which a pod reads as a retirement. That could happen without pools too. No such drain is sent now.

With those fixes, 6,497 of 6,500 seeds from 707,000,000 passed. Two failures were the first fault again, where the only decoder was a lone server beside racks of another kind, and are fixed. In the third, 707,002,729, one pod
was left, with room for one such stream at a time, and 43 streams waited for it. One ran out of time, which the checker counts because it assumes that there is room. A trace confirmed that. The idle pod beside it served another model, and the controller had been
frozen for good. Since 6dc0b103 that seed takes another course and passes, which is chance and no fix.
