# An upgrade took a URL's short list of flags for all of them

**Status:** fixed before it was released

**Found by:** a model that tested the changes to engines' identity, on vLLM

**How it showed.** A URL written for 0.4.0 lacked `--enable-auto-tool-choice`. After the upgrade, the same engine was refused once its URL was completed, and so was an equal engine that its pod could see.

**Cause.** The meaning of `flag=` had widened, and the first new pod recorded that there were no other flags.

**Fix.** A URL covers the other flags and the variables only if its first word is `all`, which 0.4.0 ignores and the chart adds. To call an engine with a shorter list unproven would have refused fleets of mixed hardware at the upgrade. So it stays proven, but must repeat the reply to an image if it repeats the logprobs.

**Test.** `tests/engine/vllm/test_unlisted_settings.py::test_only_a_url_that_says_so_is_taken_to_list_all_settings`.

**Cost.** Without `all`, an engine can differ in a variable or an unnamed flag, as in 0.4.0.
