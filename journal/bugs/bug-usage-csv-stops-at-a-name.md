# `usage` left a short CSV

**Status:** fixed

**Found by:** a model that tested typed input

**How it showed.** Under Windows-1252 it stopped with a traceback at a model with a Chinese name.

**Cause.** It wrote in the locale's encoding.

**Fix.** Rule 6. CSV and JSON are written in UTF-8.

**Test.** `tests/dashboard/test_look_ups.py::test_a_bill_is_whole_and_in_utf_8_whatever_the_locale`.

**Cost.** None.
