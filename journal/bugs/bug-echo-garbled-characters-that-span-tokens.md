# `echo` garbled characters that span tokens, and `token_strs` were not vLLM's

**Status:** fixed

**Found by:** models that compared replies with vLLM's own.

**How it showed.** A prompt of token ids came back with U+FFFD for an emoji. `/tokenize` gave ` there` where vLLM gives `Ġthere`.

**Cause.** `Tokenizer.decode` joined each token's text, and `/tokenize` gave those texts. The search for a tool call's markers used `decode` too, so it never found a stop string with such a character.

**Fix.** `decode` joins bytes, as replies do, and `/tokenize` gives the vocabulary's names. The native writer also joins texts, but hands back any token that is not whole text.

**Test.** `test_a_prompt_of_ids_is_echoed_with_whole_characters` and `test_token_strs_are_the_vocabularys_names` in `tests/api/test_options.py`.

**Cost.** The names take a few megabytes for each tokenizer.

**Later.** With a SentencePiece tokenizer, an echoed prompt of ids kept a leading space that vLLM strips. Such a prompt is now decoded by the `tokenizers` library, which the scheduler has loaded already. `test_a_prompt_of_ids_is_echoed_as_its_sentencepiece_tokenizer_decodes_it` in `tests/api/test_models.py` shows it.
