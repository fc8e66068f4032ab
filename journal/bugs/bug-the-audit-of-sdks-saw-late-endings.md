# The audit of SDKs saw calls end after their deadlines

**Status:** no bug beyond [the known one](bug-a-deadlines-error-comes-late.md)

**Found by:** `python -m tools.audit.sdks`

**How it showed.** It failed four runs of four. In the last (seed 7302), two stock calls with a deadline of 6 s ended 0.04 and 0.06 s late. The host was taking up to 45% of each core.

**Cause.** One call's record shows its error sent at 5.500 s, as promised. The audit's process read it at 6.06 s, and had just twice read nothing from any stream for over 0.3 s. The other call had no id to look up. The audit also stalled its own clients: a full garbage collection over a record of that size takes 0.23 s of CPU time, of a margin of 0.5 s.

**Fix.** The audit collects no garbage while it runs, and spares the SDK a check of each prompt token. Its limits and workload are the same. It then passed (seed 7303), but the host took only about 5% in that run, so we do not know which change mattered.

Two later runs broke the same check and no other. On three cores that other tests shared (seed 4102), ten calls ended late. Eight had records, and each shows its error sent by 5.52 s. The audit's process was behind, and read one first token 1.9 s after it was sent. On two cores (seed 4104), 45 ended late, and they were not traced.

**Test.** The audit itself.

**Cost.** None.
