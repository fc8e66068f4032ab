# Five options were ignored

**Status:** fixed

**Found by:** models that tested the API against SDKs' documents, and the project's own list of known issues.

**How it showed.** A request with `{"extra_body": {"inference_geo": "eu"}}` or `inferenceGeo` was served in the US. An image that must not be scaled down was. `prompt_cache_retention` and an image's `detail` changed nothing.

**Cause.** Unknown fields are let through, and unknown keys of an image are dropped. The retention was taken for a hint.

**Fix.** Each gets a `400` that names it. A geography's name is known in any case and with any separator. Values that ask for nothing are still accepted: an empty `extra_body`, `global`, `downsize`, and a `detail` of `auto` or `high`. Other unknown fields are treated as before.

**Test.** `test_a_limit_on_where_content_goes_is_refused_alike_on_every_route` and `test_an_option_of_an_image_is_refused_unless_it_asks_for_nothing` in `tests/api/test_options.py`, and `test_a_limit_on_cache_retention_is_not_dropped` in `tests/api/test_harmless_forms.py`.

**Cost.** A program that sends one of them must stop. `oversized_image: "error"` is refused for a small image too, since only the engine knows what it scales.

**Later.** A tester found a geography under `model_kwargs` and `ExtraBody`, and the `ttl` of `cache_control`. A list of wrappers' names would fall short again, so every unknown field is now searched for a geography, at any depth and also in JSON that is in a string. An unknown field with none is treated as before. A `ttl` is refused on the body and on any block, in every dialect. That includes `5m`, since a caller who states it may rely on it. A `cache_control` with no `ttl` is accepted. Only a body that has the word is walked. `tests/api/test_misplaced_limits.py` has the cases. A library that always sends a `ttl` must have its caching turned off, which loses nothing, since every prefix is cached.

**Later still.** A geography in `metadata`, or in an unknown key of a message, was still dropped. Now the keys of every object are searched, but for schemas and tools' inputs, and so is the JSON in a label's strings. A message's text is not, since a chat may discuss the option. One that only repeats the body's own `inference_geo` is accepted. A program that labels its calls with `data_residency` must also send that geography at the top.

A model that tested that showed that OpenAI's SDK sends back a `parsed` copy of a reply, whose schema may have such a field. Those copies are now data too, and so is a label that only ends with a geography's name.
