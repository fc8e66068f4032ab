# New: A flipped length in a store node's file changed a value, or made up a key

**Status:** partly fixed

**Found by:** a developer, by reading the code and then on three store nodes

**How it showed.** One bit was flipped in a stopped node's file. In the length of a message's headers, the node was admitted, and as leader it gave
`\n<kept>` for a confirmed `<kept>`. In the length of its subject, the node copied everything again, and then gave back a key that nobody had written.

**Cause.** NATS's checksum covers subject, headers and body end to end, and not their lengths. So do the sums that replicas compare.

**Fix.** Headers end with an empty line, which gives their true length. A keeper checks that, and a node mends it as it starts. Every write now has a
header, since the checksum then skips four bytes after the subject, and so fails if the subject's end moves.

**Test.** `tests/cluster/store/test_flipped_lengths.py`, and in `tests/cluster/store/test_replicas.py` `test_a_flipped_length_of_headers_is_noticed_and_mended`.

**Cost.** A store node reads its streams' files once more as it starts. A write that had no header takes 32 bytes more. Under a running node, the wrong
value can be read until the keeper notices: in about two seconds, or at its file's turn if no date has changed.

**Known issue.** A flipped bit in the length of the subject of a message that 0.2.0 stored can hide that message at one store node, or add a key with a garbled name to its table. A flipped length of headers can be served until the node's keeper next reads that file, and if the value is empty, that node cannot read the key until it is written again.
`test_a_message_with_a_flipped_length_of_its_subject_is_not_taken_for_intact` is expected to fail for a message with no headers.
