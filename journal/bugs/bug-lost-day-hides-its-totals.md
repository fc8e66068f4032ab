# A restore that lacked a day's key hid that day's totals

**Status:** fixed

**Found by:** a model that read the code

**How it showed.** A backup had lost the file with `days.N`. The day's totals were restored, but an export passes over a day that is not listed.

**Cause.** That key is an index, and was restored as if it were data.

**Fix.** A restore lists every day of which it has a total.

**Test.** `tests/cluster/store/archive/test_holdings.py`.

**Cost.** None.
