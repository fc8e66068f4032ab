# `s3:/bucket` was taken for a directory

**Status:** fixed

**Found by:** a model that read the operator's tools

**How it showed.** A backup or `--archive` with one slash missing would succeed, on the local disk.

**Cause.** Anything without `://` was a path.

**Fix.** A name that begins with a bucket's scheme must be a bucket's URL.

**Test.** `test_a_mistyped_bucket_is_not_taken_for_a_directory` in `tests/cluster/test_repeated_commands.py`.

**Cost.** None.
