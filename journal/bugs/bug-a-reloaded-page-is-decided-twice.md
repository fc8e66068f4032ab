# A page that was reloaded before its verdicts were appended was decided twice

**Status:** fixed

**Found by:** an existing test, once a new field had changed the sizes of entries.

**Cause.** Only a page in memory knew which of its requests were decided. The second verdicts were ignored, so no bill was
wrong.

**Fix.** A page that is loaded is told of the verdicts that wait to be appended.

**Test.** `test_a_backlog_is_settled_under_load_with_one_verdict_for_each_request` in `tests/records/test_backlog.py`.
