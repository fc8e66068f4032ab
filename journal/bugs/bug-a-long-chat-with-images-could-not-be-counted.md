# A chat with images could not be counted if its text was over the window

**Status:** fixed

**Found by:** a model that read the code.

**How it showed.** The routes that count tokens answered `context_length_exceeded`, so a client could not learn how much to cut. The same chat without its image was counted.

**Cause.** vLLM's render route checks the window. The fallback on `/tokenize` refused images, since that route does not say where they are, which a count does not need.

**Fix.** The fallback takes the images too.

**Test.** `tests/engine/vllm/test_long_image_chats.py`, and the first test of `tests/real/test_images.py`.

**Cost.** None.
