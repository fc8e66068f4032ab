# A machine could not return after a rollout

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** It exited with "runs another model", on the very file that was in force.

**Cause.** Machines compared digests of the model at the top of their files, which the rollout had removed.

**Fix.** Rule 5. A machine that starts asks the others for their catalog, and joins its lineage if they mean the same by each of its models. [A second fix](bug-machine-cannot-rejoin-with-another-tokenizer.md) covers a top-level tokenizer that has changed.

**Test.** `tests/cluster/test_machines.py::test_either_machine_comes_back_on_a_file_that_has_dropped_the_first_model`.

**Cost.** One call to each machine at a start.
