# The end of a billed reply cannot be fetched across a partition

**Status:** given up

**Found by:** the check of clients' records against the promises.

**How it showed.** A client lost the end of a completed reply, resumed on the other side of a partition, and got an error.

**Why no fix is possible.** The tokens exist only on the side that made them. To copy every reply to every region before its
ending would stop a cut-off region from serving. To void the bill would let any tenant void its own.

**Test.** A case in `tests/engine/vllm/test_limits_of_resuming.py` is expected to fail.
