# New: `up --engine` took a tokenizer whose added tokens were not the engine's

**Status:** fixed

**Found by:** a developer, while fixing [a reply's text](bug-new-text-differed-from-the-engines.md)

**How it showed.** A copy of a base model's tokenizer passed for that of a model which had renamed a token, added one,
or made one special. Schedulers then spelled that token wrongly, left it out, or printed it.

**Cause.** The check compared 200 ordinary words.

**Fix.** Where schedulers make the text, every token that is whole text is compared with `/detokenize`, and the 1,000 ids
after the last must have none. The engine is also made to say each added token, which shows whether it hides it.

**Test.** `tests/calibration/test_discovery.py::test_a_copy_whose_added_tokens_are_not_the_engines_is_refused`, and two
cases of the test before it.

**Cost.** `up --engine` asks each engine for a one-token reply for every added token, 16 at a time. A fleet file that is
written by hand is still taken at its word.
