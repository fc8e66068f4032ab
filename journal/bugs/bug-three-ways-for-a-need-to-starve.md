# Three ways for a need to starve in a full fleet

**Status:** fixed

**Found by:** `lanternfall campaign --needs`, on seeds 1132, 609 and 612.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 1132 | With a quota of one pod, a second model had no turn in 20 minutes | The dealer weighs the time that requests have waited. These gave up after 8 s, so the turn would have come after about 90 minutes | If no need has been given its first pod for five minutes, the one that has been left out longest takes a turn |
| 609 | Long prompts got no large pod. A floor had it, and could have moved to the small pod of their own model | A turn was one step, and a floor never yields | The floor takes that turn first, and keeps both pods until the second serves |
| 612 | A machine died as it booted, and held the last place for `boot_timeout_s`, 900 s | Nothing told it from a slow boot | Earlier boots do. In a full pool it is stopped after twice the longest that its pool has shown for that model |

**What failed.** The first form of both turns only retired the holder's pod. The place was free 30 s later, when its `stop` had ended, and was rented for the same holder again, or the sizer retired the floor's second pod as it booted. So a place that is freed for a turn is now promised to that need, and `Cover` knows of a floor that is moving.

To let every need that is left out take a turn after five minutes was rejected on paper. Among 60 models, the shared pods would spend most of their time loading.

**Test.** Those seeds in `tests/lab/fuzz/test_needs_campaign.py`, and `tests/providers/test_commands.py` for boots that have only become slower.

**Cost.** A busy model with the fleet's only pod now loses it for a turn every few minutes, while another is asked for; `min_pods` prevents that. If boots become over twice as slow, one machine in a full pool is stopped for nothing, and the next has its whole timeout. A pool's first boot of a model is compared with the fleet's longest, since seeds 2687 and 3078 lost such a boot. Only a fleet's very first boots still have all of `boot_timeout_s`.
