# R6: A node on an IPv6 address crashed

**Status:** fixed

**Found by:** a model that followed up leads from reading

**How it showed.** `node --host ::1` ended with a traceback.

**Cause.** Nodes listen and resolve names only on IPv4.

**Fix.** Rule 6. Such a host is refused in one line. IPv6 is not supported.

**Test.** `tests/cluster/test_layout.py::test_an_ipv6_address_is_refused`.

**Cost.** None.
