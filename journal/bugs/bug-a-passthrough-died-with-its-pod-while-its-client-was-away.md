# A passthrough died with its pod while its client was away, even with the plugin

**Status:** fixed, where the plugin can continue it

**Found by:** a model that tested resumes on real vLLM.

**How it showed.** 16 of 20 such streams got `resume_mismatch`.

**Cause.** A reply goes on from its client's tokens. The scheduler that the client left kept those for plain replies only.

**Fix.** It keeps and gives those of a passthrough too. The transcript in the event id still checks the text.

**Test.** `test_with_the_plugin_a_passthrough_outlasts_its_pod_while_its_client_is_away` in `tests/engine/vllm/test_resumes_that_fail.py`. The campaign no longer excuses it.

**Cost.** Those tokens share the 32 MiB that a scheduler keeps. A stock engine still cannot continue a passthrough, with or without its client.
