# Numbers such as 1e308 froze a scheduler

**Status:** fixed

**Found by:** the project's developers; how is not recorded

**How it showed.** Decoding 4 MB of `1e308` took 7.7 s, and holds the GIL, so no stream could move. `/tokenize` takes
such a body with no key, and a pod would decode it again.

**Cause.** msgspec takes about 10 µs over each number with a large exponent.

**Fix.** Fractions are read by a hook of ours, which is quick, lets other threads run, and counts them. A body may have
65,536, and an extreme one counts as 64.

**Test.** `tests/api/test_costly_input.py::test_numbers_that_take_long_to_read_are_refused`. The review has no script
for it.

**Cost.** A Python call for each fraction in a body.
