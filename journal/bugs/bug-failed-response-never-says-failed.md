# A failed response had no `response.failed`

**Status:** fixed

**Found by:** a model that tested the everyday use of a gateway

**How it showed.** Codex skipped the `error` event, reported a broken stream, and sent the request again.

**Cause.** Only `error` was written.

**Fix.** `response.failed` precedes `error`. It has no id, so the shipped client and the front hold it back until the error, and drop both when they resume from a draining scheduler.

**What failed, or was rejected.** Writing it last was rejected, since every reader of ours ends a stream at `error`.

**Test.** `tests/api/test_dialects.py`.

**Cost.** The Agents SDK raises at the first of the two events.
