# A retired trio's later requests were in no hole

**Status:** fixed, for a week after the retirement

**Found by:** a model that tried the limits of the manual on live clusters.

**How it showed.** A cut-off region was retired, served ten more replies, and was lost. They were in no total, and the hole ended before them.

**Cause.** The hole ended at the retirement, though a dead trio and a cut-off one leave the same marks.

**Fix.** The hole lasts until the trio lists itself again, or the operator says with `--stopped` that its nodes no longer run, or a week has passed. After that week
verdicts also take the trio to be gone. A retirement that a node makes, of a trio that it knows to have stopped, leaves no such hole.

**Test.** `test_a_retired_trio_may_serve_on_until_it_is_said_to_have_stopped` in `tests/records/test_usage.py`. It replaces a test that required the hole to end at the retirement.

**Cost.** `--retire` without `--stopped` marks a week of usage as incomplete. So does a retirement of the week before the upgrade.
