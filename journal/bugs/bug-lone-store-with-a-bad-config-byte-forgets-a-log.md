# A lone store forgot a log whose configuration had a bad byte

**Status:** fixed

**Found by:** a model that tried to break the fixes of the archive

**How it showed.** 17 of 60 final answers became `unknown`, and the next backup lost them too.

**Cause.** NATS left the stream out, and its first writer made it anew from a later number.

**Fix.** A lone node does not run if a stream that has had messages lacks a sound configuration. It names `store restore`.

**Test.** `test_nor_does_it_run_on_a_log_that_has_lost_its_configuration` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** An operator is needed after such damage, or after a crash between NATS's two writes of a configuration.
