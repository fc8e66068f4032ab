# X1: A text part made an engine fetch any URL

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With no key, a caller added `uuid` and `image_url` to a part of type `text`. A multimodal engine
fetched the URL, and its error told the caller the status.

**Cause.** The scheduler checked the keys that it knew, and then sent the engine the body as it came.

**Fix.** The engine gets a body that is encoded again, with each message cut down to the keys that were checked, at
every depth. Fields that are passed on are searched too: an unknown one may hold no slash, a schema no `$ref` that leads
out of itself, and a grammar no `%import` of a file, with or without a space. No engine was seen to follow those.

**Test.** `tests/engine/vllm/test_what_engines_are_sent.py::test_keys_that_were_not_checked_never_reach_an_engine` and
`tests/engine/vllm/test_what_engines_are_sent.py::test_a_field_that_is_passed_on_may_name_no_place`.
`image_url_in_text_part_is_fetched` now exits with 0.

**Cost.** One more encoding of each text request. A template can no longer read unknown keys of a part, and an unknown
field with a slash gets `400` on real engines.
