# One watcher sent 165 MB/s to 74 followers

**Found by:** [the drill of 480 racks](../the-racks-for-ten-minutes.md).

**How it showed.** The machine of one region's first scheduler had its network's thread at 95% of a core. Its three schedulers and its pods were taken for stalled. The fleet had up to 416 failovers a second with no fault,
and dropped up to 1,800 messages a second for want of quota.

**Cause.** A cell had one watcher, which suits four schedulers. A cell of racks has up to 84, and its statuses carry 1.8 MB/s of keys. When the watcher was late, all followers asked the pods and other regions themselves.

**Fix.** A cell has a watcher for each dozen schedulers.

**Test.** `test_no_watcher_of_a_cell_with_many_schedulers_relays_to_more_than_a_dozen`, in `tests/scheduler/test_watchers.py`.

**Cost.** In such a cell a pod sends each status up to seven times, and a summary crosses its link as often. A cell of up to twelve schedulers is unchanged.
