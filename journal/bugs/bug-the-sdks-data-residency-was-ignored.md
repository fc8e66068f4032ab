# Our client ignored the SDK's `data_residency`

**Status:** fixed

**Found by:** a model that tested the clients.

**How it showed.** Calls of `client.with_options(data_residency="eu")` were served in the US.

**Cause.** That option only chooses one of OpenAI's regional hosts, and our transport replaces every host.

**Fix.** A request for such a host gets `400` from the client itself, which names `inference_geo`. To honour it would mean guessing that a fleet's geos are named as OpenAI's are.

**Test.** `test_its_choice_of_a_geography_is_refused_before_anything_is_sent` in `tests/api/test_sdk_options.py`.

**Cost.** A program that set it must now send `inference_geo`.
