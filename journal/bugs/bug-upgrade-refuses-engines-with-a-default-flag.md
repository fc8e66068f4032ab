# An upgrade refused engines that spelled a default out

**Status:** fixed

**Found by:** a model that tested the fixes of engines

**How it showed.** With `--logprobs-mode=raw_logprobs`, every request got `503` after the upgrade.

**Cause.** An unreleased change took that value for no flag at all, so that equal engines would match. The stored identity still had the value.

**Fix.** The change was undone. An engine that spells such a default out still differs from one that does not, and `status` names the flag.

**Test.** `tests/engine/vllm/test_whole_identity.py::test_a_default_that_is_spelled_out_matches_its_stored_identity`.

**Cost.** None.
