# Removing a region in good order made other regions' hang-ups `unknown`

**Status:** fixed

**Found by:** a model that tested the operator's procedures.

**How it showed.** A region was drained and its trio retired. Every hang-up whose deadline came after the drain was final as
`unknown`.

**Cause.** The log could not tell an orderly stop from a crash, so the time until the retirement was a gap.

**Fix.** A recorder's last mark says that it stopped with everything shipped. If all of a trio did, its retirement counts from
then.

**Test.** `test_retiring_a_trio_that_stopped_in_order_leaves_no_gap` in `tests/records/test_regrouping.py`.

**Cost.** The operator's word now also says that such a trio never ran again while cut off.
A model that tested the fix showed that a resume which it completed then, and lost with its disks, is `cancelled` with no doubt.
The bill is the same as before, and the old fault came with every removal, so we kept the fix. The next test shows this, and is
expected to fail.
