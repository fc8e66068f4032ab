# A machine could not rejoin once the first model's tokenizer was gone

**Status:** fixed

**Found by:** a model that fixed `machine_cannot_return_after_a_rollout`

**How it showed.** The cluster's first model had a tokenizer of its own, and was removed. A machine of `up --machines` that came back on the new file was refused.

**Cause.** The catalog leaves out the alphabet that pods start with, and the returning machine could no longer make it.

**Fix.** Rule 5. The running machines give it that alphabet. A publication leaves an alphabet out by its content, and not by the path in some machine's file.

**Test.** `tests/cluster/test_lineage.py`. It was not run on several live machines.

**Cost.** None.
