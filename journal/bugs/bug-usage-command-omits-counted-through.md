# `lanternfall usage` did not say how far it had counted

**Status:** fixed

**Found by:** a model that tested the operator's tools

**How it showed.** The manual says to check `counted_through` before billing, and the command dropped it. An empty `--tenant` gave an empty bill.

**Cause.** The command kept only the rows.

**Fix.** It prints that time to standard error, and refuses an empty `--tenant`.

**Test.** `test_a_bill_is_whole_and_in_utf_8_whatever_the_locale` in `tests/dashboard/test_look_ups.py`.

**Cost.** None.
