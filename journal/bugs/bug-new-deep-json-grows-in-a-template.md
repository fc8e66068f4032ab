# A small body became a huge prompt

**Status:** fixed

**Found by:** the project's developers; how is not recorded

**How it showed.** With a template that prints tools indented, as Llama's does, 12 KB of deeply nested arrays made 16 MB
of text, and held the event loop for 0.5 s. A body of 256 KB is still read there. `/tokenize` needs no key, and a real
engine would have been sent the same to render.

**Cause.** Every limit was on the body's size. Indenting costs each value its depth.

**Fix.** The depths of the values in tools, tool calls and template variables may add up to the body's size in bytes, and
50,000 more. Indented by four, they are then at most five times the body, and 200 KB.

**Test.** `tests/api/test_costly_input.py::test_json_that_a_template_would_indent_to_many_times_its_size_is_refused`.
The review has no script for it.

**Cost.** One walk over those values, and one more reading of each call's arguments: about 20 ms for the worst 256 KB.
