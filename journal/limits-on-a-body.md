# Limits on a body

**The problem.** A model could declare a window of 2^20 tokens, but a body had 4 MiB, 150,000 brackets or colons, and 1.6 million digits, counted inside strings too. In a live stress run, 950,000 tokens of prose got `413`, and 450,000 token ids and a JSON document of 1 MB got `400`.

**The decision.** A body may have 16 bytes for each token of the fleet's largest window, and at least 4 MiB. Structure is counted only outside strings, in slices of 128 KiB, by `bytes.replace` and `bytes.split`. Brackets and colons follow the window. Commas, quotes and the digits of very long numbers have fixed limits, which replace the count of all digits. A caller with no key keeps the smallest limits.

**Options that lost,** by reasoning and not by trial:

| Option | Why it lost |
|---|---|
| Scale every old limit by eight | It allows 1.2 million empty arrays, and about that many had stopped the event loop for 0.3 s |
| 32 bytes a token, which escaped Cyrillic can need | The text would not fit a frame to a pod, and one long word would cost twice what it does below |
| A limit for each model | The model is named inside the body that is being limited |

Not counting inside strings opened two holes, which tests now cover. In UTF-16 a byte of another character can look like a quote, so a body is made UTF-8 first. And tool calls' arguments are strings that are parsed later, so they are counted together.

**Measured,** once each, on a shared 2.1 GHz Xeon, with a window of 2^20. This is the longest that `read_fields`, on a thread, kept another thread from running, with the garbage collector off:

| Body | Longest pause |
|---|--:|
| 16 MiB of prose; of backslashes | 25 ms; 58 ms |
| 5 million empty arrays, refused in 6 ms | 5 ms |
| 1.09 million token ids; the same with a `NaN`, which takes Python's parser | 37 ms; 88 ms |
| 260,000 distinct keys | 76 ms |

Live, beside bodies of 16 MiB, another stream's longest gap was 0.06 to 0.10 s, against 0.05 to 0.06 s beside ordinary long prompts.

**Very long words.** At first, one unbroken word of 16 MiB was tokenised whole before it was refused. That took 6 to 17 s of its tenant's thread, and the scheduler peaked at 720 MB, where prose of that size took 0.3 s.

Now the slices of a text that have few spaces are counted first, until they pass the window. A cut added at most one token on average, over eleven kinds of text, and four are allowed for. Live, on a busy machine, such words were refused in 0.3 to 0.9 s, and the scheduler peaked at 244 MB.

Three options lost, by reasoning. Bytes divided by the longest token is a sure bound, but too weak for a large window. A limit on a word's length would refuse a genome that fits. And counting all of a text in slices would lose the exact count in the error for prose, by which clients shorten a conversation.

A word that fits, such as 16 MiB of spaces, or one that is to be truncated, still takes its full time.
