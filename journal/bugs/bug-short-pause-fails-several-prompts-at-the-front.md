# A short pause failed our client's several prompts at the front

**Status:** fixed

**Found by:** a model that tested the new rules for silence

**How it showed.** A pause of 4 s broke the stream, though the client or the front alone bore it.

**Cause.** The front took `X-Resumable: 0` to mean that its client resumes by itself.

**Fix.** It reads the header's value.

**Test.** The `both` cases of `tests/api/test_one_bill.py`.

**Cost.** None.
