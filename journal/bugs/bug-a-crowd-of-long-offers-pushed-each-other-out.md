# A crowd of long offers pushed each other out

**Found by** a model that read the code, and then by one that tested tenants' isolation with 17 chats with images over one link.

**Cause.** A pod kept 16 unfinished offers and dropped the oldest. With 17 that took turns, each piece pushed out another offer, and none arrived. Abandoned offers were kept for ever.

**Fix.** A pod keeps up to 1 GiB of unfinished offers, by their declared sizes. When that is full it drops a newcomer's pieces, and its scheduler tries another pod. An offer that has had no piece for 20 s is dropped.

**Test.** `tests/protocol/test_crowds_of_pieces.py`.

**Cost.** None was measured. The most that a pod can hold is about what it was.
