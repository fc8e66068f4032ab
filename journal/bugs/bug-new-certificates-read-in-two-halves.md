# New: A node could read half of a new pair of certificate files

**Status:** fixed

**How it showed.** `test_a_node_that_up_starts_again_has_the_certificates_that_are_there_by_then` failed once, when a scheduler could not load its TLS files.

**Cause.** There were two. A process read the three files each time that it first needed one of its three TLS contexts, and a scheduler needs the one for HTTP only
after it has reached the store. So a node that had started well could fail seconds later, if its operator had meanwhile replaced `cert.pem` and not yet `key.pem`.
The test also began to replace the files as soon as each node had a new process id, which is before that process has read anything.

**Fix.** A process makes all three contexts as it starts. The test waits for the nodes to serve before it touches the files, as an operator would.
A node that starts between the two copies still fails, with a message that names the mismatch, and is started again.

**Test.** `tests/cluster/test_certificates.py`.
