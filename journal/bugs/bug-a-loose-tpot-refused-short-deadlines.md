# A loose `tpot_ms` made an idle fleet refuse short deadlines

**Status:** fixed

**Found by:** a model that tested the clients on real vLLM

**How it showed.** With `tpot_ms = 2000`, a reply that takes 0.05 s got `429` if its deadline was 4 s or less.

**Cause.** A plan allowed one and a half steps for its first token, and an offer two, at the length that a full pod's steps may have.

**Fix.** If the objective is over half a second, and over four times the profile's step, each allowance takes at most half of the time. The plan's does so only on a pod that is under half full.

**What failed.** Capping it for any long objective accepted a reply on a pod whose steps really take 0.6 s, which then missed its deadline. The recorded transcripts showed that.

**Test.** `test_a_loose_objective_does_not_make_an_idle_fleet_refuse_a_short_deadline` in `tests/scheduler/test_what_can_finish.py`.

**Cost.** None at the default objective.
