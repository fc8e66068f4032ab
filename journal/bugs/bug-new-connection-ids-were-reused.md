# New: A restarted scheduler reused its connection ids

**Status:** fixed

**Found by:** an independent tester of the fix for [rival replies](bug-new-a-first-connection-moves-in-a-partition.md)

**How it showed.** On real engines, a reply was resumed and completed at a scheduler that had restarted. Its look-up then gave 500 or `unknown` for good, or, after one more resume, a final `cancelled`.

**Cause.** The first id was drawn at import, and `up` forks every node after that. So the new process counted from the same number. Records are left out by scheduler and connection id,
and the old connection took the completion with it.

**Fix.** Each scheduler draws its first id when it starts. A look-up no longer fails if every record has been left out.

**Test.** `tests/engine/vllm/test_connection_ids.py`.

**Cost.** None.
