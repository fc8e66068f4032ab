# A recorder that closed saves no resume until it reaches the store

**Status:** open for a pod, and otherwise fixed

**Found by:** a model that tested the changes to the records.

**How it showed.** A scheduler stopped in order, and started again while the store was away. A second recorder of the only
trio then went down, and every resume timed out. A gate that had closed to restart also kept a pod from closing.

**Cause.** We had let [any node close its recorder](../closing-a-recorder.md) as it stopped.

**Fix.** Only a pod does so again, unless the trio is being dissolved.

**What is left to try.** Both peers could let a closed pod open again, by promising to list it in the log before they next
mark or answer. That promise must outlast their crashes and old disks, or verdicts would be wrong.
[Two such designs were worked through](../a-trio-that-has-stopped.md#opening-a-closed-recorder-without-the-store), and neither was built. A closed recorder now refuses new requests' facts too.

**Test.** The last two tests in `tests/records/test_departures.py`. The pod's case is expected to fail.
