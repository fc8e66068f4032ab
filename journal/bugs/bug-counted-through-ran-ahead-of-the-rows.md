# `counted_through` ran ahead of the rows

**Status:** fixed

**Found by:** three models, which tested billing, the operator's tools and the judged promises.

**How it showed.** After an outage an export said that it was counted through now, with no hole, and had 4 requests of 44. A region that was cut off did the same for a minute. The backlog campaign failed on it in most of its first 60 seeds.

**Cause.** It was the time of the newest mark that the settler had read. Verdicts count only once they are read back, and the newest mark says nothing of other trios.

**Fix.** It is the earliest of the slowest trio's marks, the start of a gap that is in no hole yet, and a second before the oldest completion that is not counted. The campaign also showed that a restore's hole ended too early if marks were behind, so it now lasts until the nodes started again. A request that is waived because lost entries may have billed it leaves a hole too.

A completion stopped holding it back while its client was on another branch of the reply, which campaign seed 300100250 showed. Now only a withdrawal does that.

**Test.** `tests/records/test_expiry.py`. The campaign checks an export every half minute or so.

**Cost.** It now stands still while a trio is silent or a completion waits, and it can go back. On engines that do not repeat themselves it is at least 30 s old.
