# New: A flipped length in a store node's file changed a value, or made up a key

**Status:** fixed. What is left is no bug, since no key that anything reads is changed or lost

**Found by:** a developer, by reading the code and then on three store nodes

**How it showed.** One bit was flipped in a stopped node's file. In the length of a message's headers, the node was admitted, and as leader it gave
`\n<kept>` for a confirmed `<kept>`. In the length of its subject, the node copied everything again, and then gave back a key that nobody had written.

**Cause.** NATS's checksum covers subject, headers and body end to end, and not their lengths. So do the sums that replicas compare.

**Fix.** Headers end with an empty line, which gives their true length. A keeper checks that, and a node mends it as it starts, even if the value is empty.
Every write now has a header, since the checksum then skips four bytes after the subject, and so fails if the subject's end moves. In a table that header gives the value's
length, and a reader that finds another waits, so nothing wrong is read before the keeper notices. What 0.2.0 wrote without headers is in zlib or MessagePack, which
shows where it begins, so those subjects are mended too.

**Test.** `tests/cluster/store/test_flipped_lengths.py`, and in `tests/cluster/store/test_replicas.py` `test_a_flipped_length_of_headers_is_noticed_and_mended`.

**Cost.** A store node reads its streams' files once more as it starts. A write to a table takes 20 to 40 bytes more.

**What is left.** A flipped bit in the length of the subject of an empty value that 0.2.0 stored, and that has not been written since, can add a key with a garbled name to the store; nothing reads those keys (`warden` and `health/NAME`).
One disk cannot tell: the key `warden` with no value, and `warde` with the value `n`, are the same bytes with the same checksum.
