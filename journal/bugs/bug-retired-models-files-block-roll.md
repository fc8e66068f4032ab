# A removed model's files were needed for ever

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** Once its template was deleted, `roll` and `node scheduler` failed.

**Cause.** Both loaded the models that `up` had started with.

**Fix.** Rule 6. They load those in force. A scheduler of `up` still starts on the file's models while it can, since it can then resume a removed one's streams. A supervisor passes on the digest and the alphabet of the first model.

**Test.** `tests/cluster/test_roll.py::test_two_rolls_at_once_need_no_removed_models_files_and_keep_the_options_of_up`.

**Cost.** None.
