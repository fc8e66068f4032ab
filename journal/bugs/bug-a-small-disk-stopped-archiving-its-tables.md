# A store on a small disk stopped archiving its tables

**Status:** fixed

**Found by:** a model that tested the fix which keeps the live log's room out of the archive's reach. No release had it.

**How it showed.** With a disk of 960 MiB and a log of 512, every backup failed once the log had filled, though 355 MiB was free. A restore from the bucket then revived a revoked key.

**Cause.** The archive left the log's whole room free, so it could never copy the log's end. A flush writes its tables last, and so never did.

**Fix.** Files that are released and still live count as free room, since they can go as soon as the log is trimmed. Room to grow until then is still kept, with a margin: without one, the log overshot between two looks. `control` and `tenants` are also written when a log has no room.

**Test.** `tests/cluster/store/archive/test_archiver.py`.

**Cost.** An archive that is full of unsettled records still fails a backup. Its error used to say that no archiver answers, and now names the disk.
