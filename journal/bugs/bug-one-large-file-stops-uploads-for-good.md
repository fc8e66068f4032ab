# One large file stopped uploads for good (R10)

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** At 4 Mb/s, each upload of a 30 MB file was ended after 30 s, and no later total reached the bucket.

**Cause.** obstore's default limit covers a whole request, and the mirror stopped at its first failure.

**Fix.** An upload's limit [grows with its size](bug-one-unanswered-upload-stops-all-for-an-hour.md), and a download that makes
progress may take an hour. The mirror goes on past a file that fails.

**Test.** `test_a_large_file_may_take_longer_than_obstore_allows` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** Passing the limit as a configuration key made obstore panic, and
`client_options` discards the environment's options, so we pass those on ourselves.
