# A JSON fleet file lost the first of two equal keys

**Status:** fixed

**Found by:** a model that tested typed input

**How it showed.** A second `tenants` list was published, and the first one's tenant got `401`.

**Cause.** The decoder keeps the last value.

**Fix.** Rule 6. The file is refused, as TOML is.

**Test.** `tests/config/test_files.py::test_a_mistake_is_refused_by_name`.

**Cost.** The file is parsed once more.
