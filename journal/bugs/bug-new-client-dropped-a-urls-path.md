# New: The client dropped the path of a scheduler's URL

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** `connect(["https://gateway/llm"], key)` sent its requests, with the key, to `https://gateway/v1`.

**Cause.** Only each URL's scheme and host were used.

**Fix.** Requests and probes go under each URL's own path. A last `/v1` is still ignored.

**Test.** `tests/api/test_client_urls.py`.

**Cost.** None.
