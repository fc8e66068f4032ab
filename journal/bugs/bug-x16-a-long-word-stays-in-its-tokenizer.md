# X16: One long word kept a tokenizer large

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** One request left 165 MB in its domain's tokenizer: 1.4 GB for nine.

**Cause.** An instance keeps the working memory of its longest word.

**Fix.** A text of over 256 KiB that may hold a very long word, or any of over 1 MiB, goes to a new instance that is
then thrown away. Two exist at most.

**Test.** `tests/api/test_costly_input.py::test_a_long_word_leaves_its_tokenizer_no_larger`.
`one_long_word_keeps_tokenizer_large` now exits with 0: 47 MB a domain remains, which a scheduler's memory limit allows
for.

**Cost.** Such a text takes 0.5 to 1.3 s longer, on its tenant's own thread, and may wait for two of other tenants'.
