# A prompt that had finished failed its call ten minutes later

**Status:** fixed

**Found by:** a model that tested bills and outcomes, and another that tested the clients

**How it showed.** An unstreamed call got `504` 600 s after its shortest reply had ended, while another reply was flowing.
The scripts were `finished_prompt_fails_its_batch` and `batch_fails_when_a_prompt_ends_early`.

**Cause.** A prompt that waits for the others stays open, and the sweep took its silence for a stall.

**Fix.** By the rule of [one state machine for each connection](../recording-before-telling.md), a finished prompt has no
time limit of its own. The call's last deadline bounds the wait for its record.

**Test.** `tests/api/test_batches.py::test_a_prompt_that_has_finished_waits_for_the_others_however_long_they_take`.

**Cost.** None.
