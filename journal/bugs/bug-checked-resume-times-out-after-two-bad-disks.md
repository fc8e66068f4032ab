# A checked resume times out after two recorders of a trio restart on bad disks

**Status:** it now fails soon, and no fix lets it go on

**Found by:** the campaign through the API, which excuses it.

**How it showed.** On engines that do not repeat themselves, a resume without `X-Is-Latest` got no token and then `resume_timed_out`, though every node was back.

**Cause.** Such a resume must agree with every connection that its request has had. Two bad disks leave a gap in the marks, so the records cannot show that they have them all.

**Fix.** None can let it go on. In one history the client only hung up. In another it resumed in a cut-off region, whose pod made other tokens, and only those two disks knew. Both leave the same records
and the same first attempt. To go on would change delivered tokens in the second. The excuse was narrowed instead: the two disks must now belong to one trio.

So it is now refused, once the marks show that no recorder can fill the gap and no roll call of the schedulers can be complete. It gets `resume_mismatch`, whose message says to send `X-Is-Latest`.
The settler uses the same rule to stop waiting, so this comes 5 s or so after the last recorder is back. A waiting resume reads the marks every 2 s for that.

**Test.** `test_a_checked_resume_is_soon_refused_after_two_recorders_lost_their_disks` in `tests/lab/fuzz/test_excused_cases.py`.

**What is left.** The next test is expected to fail. A latest resume that nobody could save for 28 s becomes a checked one, since a rival completion settles after 30 s, and so it is refused too.
