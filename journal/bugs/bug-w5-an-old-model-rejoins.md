# W5: Pods with two vocabularies served side by side

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A tokenizer was replaced at the same path, or a pod missed a change of it. Half of the completed
streams were wrong.

**Cause.** Only `publish` kept models apart. It compared paths, and counted only the members that the store listed.

**Fix.** Each node carries a digest of the model's name, adapters and KV layout, and of the content of its tokenizer,
template and special tokens. Nodes that differ fail the handshake and leave each other out of their lists, and `status`
names them. `publish` refuses a change of content while nodes run. A scheduler checks its own files as it starts, and
reads each only once. A node that finds another model published stops, since a scheduler would go on serving its own
clients, and a gate would hold its lease. Under `up`, machines compare digests too, and the one that started later
stops. Event ids are signed with the digest, so a stream is not resumed on another model. Nodes that are cut off from
the store and from all newer nodes still serve the old model among themselves, with each reply wholly from it.

**Test.** `tests/cluster/test_publishing.py::test_a_tokenizer_that_is_replaced_in_place_is_a_change_of_model`,
`tests/runtime/test_rpc.py::test_a_node_with_another_model_is_neither_heard_nor_listed`,
`tests/cluster/test_machines.py::test_a_machine_with_another_chat_template_does_not_join`,
`tests/api/test_resume.py::test_a_reply_that_one_model_began_is_not_resumed_on_another`. `old_model_rejoins` now exits
with 0.

**Cost.** New fields in a member's record and in the published fleet. A scheduler keeps its tokenizer's file in memory,
6 MB for the built-in one. `publish` must be able to read the template too. After a change of model, open streams cannot
be resumed.
