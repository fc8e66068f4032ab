# A restart beside a dead recorder blocked verdicts, unseen

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** With a gate gone, a scheduler's planned restart left cancelled requests `unknown` for six hours. No
command or metric showed why.

**Cause.** Only the dead recorder could fill the gap, and the roster looked only at where a trio's marks had got to.

**Fix.** A planned restart now [leaves no gap](bug-fewer-schedulers-block-verdicts.md). After a crash, `lanternfall
recorders` and the lag metric count from the gap's start, and name the node that is awaited. `--retire` then gives up that
node's disk alone.

**Test.** `test_a_planned_restart_beside_a_dead_recorder_leaves_no_gap` and
`test_a_crash_beside_a_dead_recorder_is_shown_and_its_wait_can_be_ended` in `tests/records/test_regrouping.py`.
