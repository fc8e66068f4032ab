# New: A compare-and-swap that had lost was given back over the one that had won

**Status:** fixed

**Found by:** an independent tester of the store, by reading

**How it showed.** A table's leader was cut off, and took a compare-and-swap just after its successor had confirmed another from the same
revision. Its disk was then found damaged. When it came back, the key had the unconfirmed value.

**Cause.** What a damaged disk's Raft log has is written again if its number and its date are both later than the stored value's. The
write's own condition was not looked at.

**Fix.** A compare-and-swap that only a Raft log has is left out if the key has a later revision than it expected. A plain write that was
never confirmed may still take effect late, as it may anywhere.

**Test.** The two tests of swaps in `tests/cluster/store/test_lost_leaders.py`.

**Cost.** None.
