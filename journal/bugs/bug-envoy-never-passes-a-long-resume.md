# Envoy never passed on a resume that took over 0.4 s to send

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** With a prompt of 180 KB and 3 Mb/s from Envoy to the schedulers, a broken stream raised after 60 s, beside a scheduler that was well.

**Cause.** Our Envoy file gives a resume 0.4 s for a sign of life, and a scheduler gave none until it had the whole body.

**Fix.** For a proxy that asks for them, a resume's `102` lines begin at its headers.

**Test.** `tests/api/test_envoy.py::test_nor_is_one_whose_body_takes_a_while_to_arrive`.

**Cost.** If the scheduler fails during such an upload, the client tries again, and Envoy does not.
