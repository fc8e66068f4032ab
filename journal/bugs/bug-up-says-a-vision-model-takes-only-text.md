# `up --engine` refused images for a model that takes them

**Status:** fixed

**Found by:** a model that tested the product against outside programs, on vLLM

**How it showed.** Each image got `400`, "this model takes only text", though the engine answered the same chat.

**Cause.** `up` never tried an image, so its fleet file had no `inputs`.

**Fix.** `up` has the engine tokenise a chat with an image, and declares `inputs` if it does.

**Test.** `tests/calibration/test_discovery.py::test_a_model_that_takes_images_is_declared_to`.

**Cost.** One more call to each engine.
