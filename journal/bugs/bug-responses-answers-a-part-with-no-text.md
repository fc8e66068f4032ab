# Responses answered a part that had no text

**Status:** fixed

**Found by:** a model that read the code, and one that then tested its leads

**How it showed.** A part whose words were under `content` became an empty message, which was answered and billed.

**Cause.** One struct stood for every kind of part, so none of its fields could be required.

**Fix.** Each kind of part has a struct, whose text is required.

**Test.** `tests/api/test_dialects.py`.

**Cost.** None.
