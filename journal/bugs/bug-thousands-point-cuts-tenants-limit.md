# A limit of `90.000` was 90

**Status:** fixed

**Found by:** a model that tested typed input

**How it showed.** The command succeeded, and the tenant's requests got `429`.

**Cause.** The text was read as a fraction, and then as a whole number.

**Fix.** Rule 6. A whole number with such a point is refused. `90.0` and `1.5e6` are still taken.

**Test.** `tests/cluster/tenants/test_edits.py::test_a_wrong_edit_is_refused`.

**Cost.** None. A value that is stored keeps its meaning.
