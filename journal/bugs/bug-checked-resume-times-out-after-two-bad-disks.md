# A checked resume times out after two recorders of a trio restart on bad disks

**Status:** given up

**Found by:** the campaign through the API, which excuses it.

**How it showed.** On engines that do not repeat themselves, a resume without `X-Is-Latest` got no token and then `resume_timed_out`, though every node was back.

**Cause.** Such a resume must agree with every connection that its request has had. Two bad disks leave a gap in the marks, so the records cannot show that they have them all.

**Fix.** None can let it go on. In one history the client only hung up. In another it resumed in a cut-off region, whose pod made other tokens, and only those two disks knew. Both leave the same records
and the same first attempt. To go on would change delivered tokens in the second. The excuse was narrowed instead: the two disks must now belong to one trio.

**Test.** `tests/lab/fuzz/test_excused_cases.py`, whose last test is expected to fail.
