# A recorder that closed saves no resume until it reaches the store

**Status:** open for a pod that is rented or drained, and otherwise fixed

**Found by:** a model that tested the changes to the records.

**How it showed.** A scheduler stopped in order, and started again while the store was away. A second recorder of the only
trio then went down, and every resume timed out. A gate that had closed to restart also kept a pod from closing.

**Cause.** We had let [any node close its recorder](../closing-a-recorder.md) as it stopped.

**Fix.** Only a pod does so again, unless the trio is being dissolved.

A fleet without controllers rents no pod. Its pods are in the fleet file as its schedulers are, so they now close only as those do, or if the operator drains them.
That is the usual way for a pod to record: a single region with one or two schedulers. It has a cost. If such a pod is stopped by a signal and stays away, and a peer then crashes, the requests that span the crash wait for the pod.

The same rule for rented pods was built, and lost. A controller replaces a pod under a new name, so one that got a signal never returns. Any later crash of a peer then left a gap that only the operator could end
(`test_a_crash_after_a_recorders_pod_was_drained_leaves_no_gap`). That takes two ordinary events at any distance, where this bug takes three at once.

**What is left to try.** Both peers could let a closed pod open again, by promising to list it in the log before they next
mark or answer. That promise must outlast their crashes and old disks, or verdicts would be wrong.
[Two such designs were worked through](../a-trio-that-has-stopped.md#opening-a-closed-recorder-without-the-store), and neither was built. A closed recorder now refuses new requests' facts too.

**Test.** The last three tests in `tests/records/test_departures.py`. The rented pod's case is expected to fail.
