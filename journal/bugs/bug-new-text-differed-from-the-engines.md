# New: A reply's text could differ from the engine's own

**Status:** fixed

**Found by:** an independent tester of the clients and connectors (the first three), and a developer, while fixing those

**How it showed.** With no fault, and the same tokens as vLLM's:

- With a tokenizer laid out as Gemma's, runs of spaces came as `▁▁▁▁`, and stop strings in them were missed.
- A character that the prompt began and the reply completed came as U+FFFD.
- An EOS token that only `tokenizer_config.json` names was printed. So was any stop token that the model's files lack.
- A stop string matched inside the token that the engine stopped on, and in text that vLLM still holds back because it
  ends inside a character.
- An added token of a byte-level vocabulary, such as `ĠĠ`, was not decoded.
- A backlog of over 1,024 tokens could be parted inside a character, or inside a stop string.

**Cause.** Schedulers spelled each token from a table, made by one of two rules whatever the file's decoder was. vLLM
runs that decoder over the prompt's end and the reply. Except with `ByteLevel`, a token's text then depends on the
tokens before it: a first space is stripped, and one bad byte spoils or drops a run of good ones. A resume does not have
those tokens. And where a model's files disagree on special tokens, the winner depends on the tokenizer's class.

**Fix.** A scheduler makes the text only if the decoder is `ByteLevel` alone, the files agree, and the prompt ends
between characters. Any other reply is a passthrough, whose text, stop strings and finish reason are the engine's. In
the first case the table now follows Hugging Face's rule for added tokens, stop strings see only what vLLM would have let
out, the token that a real engine stopped on has no text, and a backlog is parted only where that changes no character.

**Test.** `tests/engine/vllm/test_whose_text.py`, and the last two tests of `tests/api/test_detokenizer.py`. Once, by
hand, 26,010 random replies with stop strings, broken characters and a resume at every event equalled those of vLLM
0.32's own detokeniser, on DeepSeek's vocabulary with more added tokens.

**Cost.** Models such as Gemma and Llama 2 now pay for a passthrough on every reply: about 60 µs a token at the
scheduler, and a sample with no seed is regenerated after its engine is lost, not continued. On an engine that does not
repeat itself, that ends in `resume_mismatch`. vLLM's quirks come with its text: after a prompt that ends in U+FFFD, it
repeats the prompt. The digest of a model's files now covers all that they say of tokens.
