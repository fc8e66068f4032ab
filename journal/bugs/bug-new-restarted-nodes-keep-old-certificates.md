# Under `up`, a restarted node kept its old certificates

**Status:** fixed

**Found by:** the project's developers; how is not recorded

**How it showed.** The certificates were replaced as the docs say, and each node was restarted. Its HTTP port still showed
the old one.

**Cause.** Nodes are forked from the supervisor, which had already read the files for dialling and for HTTP, but not for the
port for nodes. So a restarted node showed its peers a new certificate, which they still did not trust.

**Fix.** A forked node reads the files again. The supervisor reads them at its own start, as the docs now say.

**Test.** `tests/cluster/test_certificates.py::test_a_node_that_up_starts_again_has_the_certificates_that_are_there_by_then`.
The review has no script for it.

**Cost.** None known.
