# A pod that could not start kept its GPU after its model was rolled back

**Status:** fixed

**Found by:** a model that tested the chart

**How it showed.** The old model got no pod for five times `boot_s`.

**Cause.** A pod that had not started was ended when its template changed, but not when its template was removed.

**Fix.** Such a pod is ended whenever its template is no longer the one that it was made from.

**Test.** `tests/providers/test_kubernetes.py`.

**Cost.** None.
