# A second `up` started pods for a model that had been replaced

**Status:** fixed

**Found by:** a model that checked the promises

**How it showed.** After a publication replaced a model, `up` ran again with its first file. `lanternfall_controller_rejected_inputs` stayed at 1.

**Cause.** The emulated cloud dealt its first pods by the file, and they ran the published model.

**Fix.** It deals them by the models in force.

**Test.** `tests/cluster/test_up_again.py`.

**Cost.** None.
