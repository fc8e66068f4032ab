# X2: Padding from a stranger froze a node

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Two connections with no secret sent empty padding to the port for nodes. None of 75 requests was
good.

**Cause.** Padding was skipped piece by piece, without limit, even before the handshake.

**Fix.** Padding before the handshake ends the connection, so a stranger can send only two frames of 1 KB. Its sibling
on the HTTP ports is a flood of tiny or empty TLS records: decrypting is now charged, and a caller whose records
outweigh their data by 64 KiB is dropped.

**Test.** `tests/api/test_strangers.py::test_padding_is_refused_from_a_caller_that_has_not_shown_the_secret`.
`keyless_padding_freezes_nodes` now exits with 0: 75 of 75 are good.

**Cost.** None known.
