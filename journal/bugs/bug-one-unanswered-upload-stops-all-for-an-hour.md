# One unanswered upload stopped all others for an hour

**Status:** fixed

**Found by:** a model that tried to break the fixes of the archive

**How it showed.** Three minutes after one lost request, the bucket restored 20 of 70 requests.

**Cause.** Our fix for [large files](bug-one-large-file-stops-uploads-for-good.md) gave each an hour.

**Fix.** An upload first gets the time that it takes at 2 Mb/s. If that passes, it is sent again with twice as long, down to 80
kb/s.

**Test.** `test_a_large_upload_that_gets_no_answer_is_soon_sent_again` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** Below 2 Mb/s, parts of a large file are sent more than once. An unanswered file of 32 MB holds up the others for four
minutes.
