# Responses dropped a tool's fields, and one of two tools of one name

**Status:** fixed

**Found by:** a model that read the code, and one that then tested its leads

**How it showed.** A function that only programs may call was offered to the model, and `a__b` replaced `b` of the namespace `a` (R14, R15).

**Cause.** The struct lacked the fields, and a dictionary overwrote the name.

**Fix.** Each field that an SDK defines inside a message or a tool is now honoured, refused by name, or listed as a label, and a test compares those lists with the SDKs' types (rule 4). Two different tools of one name get `400`.

**What failed, or was rejected.** Refusing every nested field that no list names was rejected. The SDKs' own helpers add some, such as `parsed_arguments`, and unknown fields at the top level pass too.

**Test.** `tests/api/test_dialects.py`.

**Cost.** Such a request's prompt differs from that of vLLM's own route and of 0.3.0, so its stream cannot be resumed across the two releases.
