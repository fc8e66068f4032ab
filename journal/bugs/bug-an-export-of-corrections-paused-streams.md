# An export with many corrections paused streams

**Status:** fixed

**Found by:** a model that tested the operator's tools.

**How it showed.** With 52,000 corrections, each export paused every stream of its scheduler for 0.5 s. One page held a whole month of them.

**Cause.** Only rows were made in short turns of the event loop, and only rows ended a page.

**Fix.** Corrections are decoded, converted and encoded in turns too, and a page ends after the hour in which it passes 20,000.

**Test.** The last test in `tests/records/test_corrections.py`, and `test_corrections_count_toward_a_page`.

**What is left.** A page has whole hours. With 100,000 corrections in one hour it has 29 MB, and its longest turn takes 64 ms.
