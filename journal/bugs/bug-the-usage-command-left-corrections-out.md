# `lanternfall usage` and the dashboard left corrections out

**Status:** fixed

**Found by:** a model that read the command against the manual.

**How it showed.** If a call's bill had moved to another try, the CSV billed both. The corrections went to standard error, which the manual did not say, and the dashboard dropped them.

**Cause.** Corrections were added to the export, and its two readers still took its rows for the bill.

**Fix.** Both add the corrections to the rows, by one function. A correction is listed with one hour only, so exports of adjoining spans still add up. The API's rows are unchanged.

**Test.** `tests/dashboard/test_corrected_usage.py`.

**Cost.** The command can print a negative row for an hour before `--from`, and no longer names each corrected request. The API does.
