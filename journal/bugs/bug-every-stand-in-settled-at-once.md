# Every stand-in took every partition while the log was full

**Status:** fixed

**Found by:** a model that read the code, and another that tried it.

**How it showed.** After two minutes of a full log, four partitions had 20 settlers, eight of them in schedulers. They stayed for ten minutes.

**Cause.** Stand-ins looked only at whether the checkpoint had changed.

**Fix.** A settler that can read the log saves even a checkpoint that is no further. A stand-in claims its turn in the table by compare-and-set, and leaves when the owner works again, or after three minutes with no checkpoint.

**Test.** `tests/records/test_slow_store.py`.

**Cost.** One more small read for each partition and node in line, every 15 s. A stand-in that reaches the table but not the log delays the next by three minutes.
