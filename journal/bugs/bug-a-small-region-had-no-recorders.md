# A small region had no recorders, and a small fleet has only one

**Status:** given up for what is left, and otherwise fixed

**Found by:** a model that read the documents and `planned_trios`

**How it showed.** A region with one scheduler and one gate, in a fleet with a controller, had no trio. While it was cut off,
its ends were only in memory. A fleet with no three lasting nodes in any region had one recorder.

**Cause.** Pods were never hosts where a controller may stop them.

**Fix.** In a fleet of several regions, pods fill up a region's only trio. If the controller stops that pod, the other two
still save. Where nodes lack the planned names, nothing is told that the store has not saved.

A fleet of one region with one scheduler and one controller keeps its lone recorder. A trio there would stop all serving once
its pod was given back and the controller and the store were away.

**Test.** `tests/records/test_recorder.py::test_a_region_with_only_two_lasting_nodes_saves_while_it_is_cut_off`.
`test_an_end_outlives_the_disk_of_a_lone_recorder` is expected to fail.

**Cost.** Such a fleet gets new trios as it is upgraded, and verdicts wait for them as for any other.

**What is given up.** Such a fleet promises to serve without its controller and its store, and its pods may be given back at
any time. The scheduler's disk is then the only lasting one, so no placement of copies survives its loss.

**With a sound store.** A lone recorder confirmed a completion from its one disk and shipped it later, so losing that disk 0.01 s
after an ending took 10 of 10 completions (virtual time). Its endings now wait for the store as others do for a far copy, and stop
waiting after 0.75 s of silence. That costs one append for each batch of endings. The test is
`test_an_end_outlives_the_disk_of_a_lone_recorder`, in `tests/records/test_recorder.py`.

## The exact conditions of the limit

**A lone recorder that loses its disk while the store is away loses the records since the outage began.** With the store it loses only its last quarter second of hang-ups, errors and positions, so those requests end as `unknown`. It takes a fleet of one region with one scheduler and one controller. Run two schedulers. *Why:* It must go on serving, and has no second disk.
