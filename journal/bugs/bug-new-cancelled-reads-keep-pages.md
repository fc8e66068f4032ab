# New: Schedulers grew by over a megabyte a minute

**Status:** fixed

**Found by:** the live audit

**How it showed.** In a run of 600 s, two schedulers still grew by 1.7 MB a minute at its end.

**Cause.** A resume asks the store and the other schedulers at once, and the slower question is cancelled. The cancelled read's traceback is in a cycle,
and refers to a page of the request log. So the page outlived the cache, until a collection, which comes only after 16 MiB of growth. With
`tracemalloc` in the same audit, the four schedulers that lived for five minutes then had 36 to 42 such pages, of 3.6 to 4.3 MiB. Nothing else grew by much.

**Fix.** A page that leaves the cache is emptied. In the same audit, for 300 s, the longest-lived scheduler then grew by 0.16 MB a minute at the end.
The run of 600 s was not repeated.

**Test.** `tests/api/test_request_log.py::test_a_page_that_is_forgotten_is_freed_though_a_cancelled_read_still_refers_to_it`.

**Cost.** None known.
