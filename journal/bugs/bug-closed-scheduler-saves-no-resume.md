# A recorder that closed saves no resume until it reaches the store

**Status:** open for a pod, and otherwise fixed

**Found by:** a model that tested the changes to the records.

**How it showed.** A scheduler stopped in order, and started again while the store was away. A second recorder of the only
trio then went down, and every resume timed out. A gate that had closed to restart also kept a pod from closing.

**Cause.** We had let [any node close its recorder](../closing-a-recorder.md) as it stopped.

**Fix.** Only a pod does so again, unless the trio is being dissolved.

To let a pod that no controller rents close only as a scheduler does was built, and undone. A model that tested it stopped such a pod with SIGTERM, left it away, and later crashed a scheduler.
Ten requests were still unbilled 45 s later, and usage had a hole of 12 s, where 0.4.0 had neither. That takes an orderly stop and one fault, and costs a bill.

The same rule for rented pods was built too, and lost. A controller replaces a pod under a new name, so one that got a signal never returns. Any later crash of a peer then left a gap that only the operator could end
(`test_a_crash_after_a_recorders_pod_was_drained_leaves_no_gap`). That takes two ordinary events at any distance, where this bug takes three at once.

**What is left to try.** Both peers could let a closed pod open again, by promising to list it in the log before they next
mark or answer. That promise must outlast their crashes and old disks, or verdicts would be wrong.
[Two such designs were worked through](../a-trio-that-has-stopped.md#opening-a-closed-recorder-without-the-store), and neither was built. A closed recorder now refuses new requests' facts too.

**Test.** The last three tests in `tests/records/test_departures.py`. The pods' cases are expected to fail.
