# Unstreamed replies, and a last token without its ending

**Unstreamed replies.** We always asked vLLM for a stream, and added it up for a client that wanted one answer. We had assumed that its two kinds of parser agree but for spacing.
They do not. With `hermes`, a call whose arguments come before its name was a call to `delete_user` in the stream, and to `find_user` in the whole answer.
Broken calls and text that only looks like a tag differed too.

| Option | What became of it |
|---|---|
| Parse the text ourselves | No: that is a third parser |
| Stream the tokens, and have vLLM's derender route parse them | Not built. It keeps every signal of progress, but a stock server has that route turned off, so the next option would be needed as well |
| **Ask the engine as the client asked us** | Built. All five texts that we force the model to say now give the engine's answer (live) |

The engine then says nothing until the end, and three things had relied on its tokens:

- **The end of the prefill.** A one-token request goes first. It costs one more call, and the prompt's last block again.
- **Liveness.** The pod says `Working` while its engine is healthy. A hung engine that still answers `/health` is therefore noticed after about 8 s, and not after one.
- **Memory.** We considered growing the reservation by the cost model's steps, but an estimate cannot keep a promise. We also considered doubling `max_tokens` and asking again, but on an engine
  that does not repeat itself that favours short replies. So the whole `max_tokens` is reserved, unless the engine has no more memory than was declared and can keep the limit itself.

Replies that need no parser are still streamed from the engine, whatever the client asked.

**A last token without its ending.** A reply's first frame was sent at once and always said that the reply went on. If that token was also the last, and the pod was lost in the
25 ms before the next frame, the next attempt carried on past EOS. A last token now waits for that frame. No test could have shown it, since the fake vLLM ended every reply with `length`.
It now has EOS, stop tokens, stop strings, the window, repetition, `abort` and `error`, and `tests/engine/vllm/test_endings.py` loses a pod around each.
