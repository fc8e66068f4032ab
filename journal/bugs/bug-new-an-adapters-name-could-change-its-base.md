# New: `publish` let an adapter's name move to another base model

**Status:** fixed

**Found by:** an independent tester

**How it showed.** It was found by reading. Once `sql` had moved from one model's `adapters` to another's, a scheduler that had not yet heard of it served the old base under that name, and one that had would refuse the resumes of open streams.

**Cause.** Only models' names were held to their meaning.

**Fix.** An adapter's name stands for its base model, among the same digests. Give the new base's adapter a new name, and move an alias to it.

**Test.** `tests/config/test_models.py::test_an_adapters_name_never_passes_to_another_model`.
