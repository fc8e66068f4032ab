# The error for a bare name with a point named nothing

**Status:** fixed

**Found by:** a model that tested typed input

**How it showed.** An unquoted `qwen2.5-7b` was refused at `$.aliases[...][...]`.

**Cause.** The decoder's paths leave out a table's keys.

**Fix.** Rule 6. The message names the key, and says to quote it.

**Test.** `tests/config/test_files.py::test_a_mistake_is_refused_by_name`.

**Cost.** None.
