# `publish` forgot the options of `up`

**Status:** fixed

**Found by:** a model that tested the operator's commands, and a model that followed up leads from reading

**How it showed.** Under `up --shed 0`, 113 of 750 requests were shed after a publication. Under `up --schedulers 1`, the same file was refused.

**Cause.** `up` folded its options into its fleet, and `publish` read the file without them.

**Fix.** Rule 6. `cluster.json` has `--shed`, `--schedulers` and `--tokenizer`, and `publish` applies them.

**Test.** `tests/cluster/test_roll.py::test_two_rolls_at_once_need_no_removed_models_files_and_keep_the_options_of_up`.

**Cost.** None.
