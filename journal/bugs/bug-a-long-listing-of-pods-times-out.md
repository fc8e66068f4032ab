# A long listing of pods always timed out

**Status:** fixed

**Found by:** a model that read the code (R17)

**How it showed.** By reading: a region whose listing takes over 5 s stays unseen, and no pod is replaced.

**Cause.** All pods were listed in one call, with one time limit.

**Fix.** The listing is paged, and each page has that limit.

**Test.** `tests/providers/test_kubernetes.py`.

**Cost.** None.
