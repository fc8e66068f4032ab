# Confirming a command

**The problem.** `tenants` trusted one scheduler's view, sent an edit again with nothing to tell the copies apart, and exited with 0 whoever had confirmed. Live, a key worked for good after "2 of 2 schedulers", and a scheduler that woke undid a later `set`.

**Late copies.** An edit that could undo another, which is a change of settings or `revoke --all`, names the revision that it was made for. A deadline in the edit would have rested on two clocks. An id in it would have needed a list of ids in each record, and would not stop a copy whose command was killed. The revision covers the file's keys too, or a late `revoke --all` would take a key that was published since. A `set` that changes nothing still makes a new revision.

**Stale views.** Sending `revoke --all` to every scheduler would have multiplied the late copies. The command instead lists the tenant at each scheduler afterwards, and revokes what is left by its hash. A refusal is final if its scheduler read a majority of the store, or if every scheduler has the same view.

A key whose publication has reached no scheduler yet counts as given after the `revoke --all`.

**Who must confirm.** `expected_schedulers` counts each one that the store lists or has ceased to hear, and makes up each region's count from the fleet file's names. Counting all of those names would have failed every command where schedulers have names of their own. The first version also counted the schedulers of an earlier `up`, so after a start with fewer, every command failed for 48 hours. A model tester found that.

**The cost.** `tenants` and `publish` exit with 1 while any such node is down. In a deployment's hook that would block the very upgrade or rollback that mends the node, so hooks set `LANTERNFALL_ALLOW_SILENT`. An earlier image ignores a variable, where it would refuse an option. A frozen scheduler delays a command's end by about 5 s, where it was 2 s, but not its effect elsewhere.
