# Messages dropped `is_error`, `input_examples` and `allowed_callers`

**Status:** fixed

**Found by:** a model that tested the clients and dialects

**How it showed.** A tool that had failed gave the very prompt of one that had succeeded.

**Cause.** The structs lacked the fields, and unknown fields were skipped.

**Fix.** Each field that an SDK defines inside a message or a tool is now honoured, refused by name, or listed as a label, and a test compares those lists with the SDKs' types (rule 4). A failed result begins with `Error: `, and examples follow the tool's description.

**What failed, or was rejected.** Refusing `is_error` would stop every agent whose tool raises. Refusing every nested field that no list names was rejected. The SDKs' own helpers add some, such as `parsed_arguments`, and unknown fields at the top level pass too.

**Test.** `tests/api/test_dialects.py`.

**Cost.** Such a request's prompt differs from that of vLLM's own route and of 0.3.0, so its stream cannot be resumed across the two releases.
