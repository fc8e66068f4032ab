# The chart failed obscurely on about 2,500 tenants

**Status:** fixed

**Found by:** a model that read the code and the manual (R19)

**How it showed.** By reading: Kubernetes refuses annotations of over 256 KiB, part-way through an install.

**Cause.** The fleet travels in an annotation.

**Fix.** The chart refuses such a fleet before it changes anything, and says how to add the rest.

**Test.** `tests/kubernetes/test_chart.py`, which needs `make test-kubernetes`.

**Cost.** None.
