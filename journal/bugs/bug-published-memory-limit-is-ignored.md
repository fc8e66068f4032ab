# Pods ignored a published limit on their memory

**Status:** fixed

**Found by:** a model that tested streams

**How it showed.** `publish` lowered a model's `memory_bytes`, named no node, and a pod then held twice that.

**Cause.** A model's own profile is a live setting, but a pod reads its memory only at its start.

**Fix.** Rule 6. `publish` refuses that change while nodes run.

**Test.** `tests/config/test_settings.py::test_a_models_memory_changes_only_where_its_pods_are_told_to_restart`.

**Cost.** Such a change needs a new name for the model.
