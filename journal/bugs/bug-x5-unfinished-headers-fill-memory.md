# X5: Unfinished headers filled any node's memory

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With no key, 722 MB in a scheduler, and 1.7 GB in a pod or a controller.

**Cause.** A parser took a whole read of 256 KB before any limit was checked, and kept it after the refusal. Other nodes
had aiohttp's limit of 1 MB. The NetworkPolicy opened their ports to all.

**Fix.** Reads are 16 KiB at a scheduler and 4 KiB elsewhere. A refused header is freed, pipelined requests count with
their objects' size, and a tenant's waiting headers are charged to it. At other nodes a connection that has shown no
valid key may hold 32 KiB. The NetworkPolicy opens only the schedulers' API to all.

**Test.** `tests/api/test_slow_callers.py::test_a_header_that_never_ends_is_not_kept`,
`tests/api/test_strangers.py::test_a_node_keeps_little_of_what_a_stranger_sends` and
`tests/deploy/test_exposure.py`. `unfinished_headers_fill_memory` (28 KB a connection) and
`unfinished_headers_fill_other_nodes` (17 MB) now exit with 0.

**Cost.** One more read for each 16 KiB of a body. Operators must put their own address ranges in the NetworkPolicy.
