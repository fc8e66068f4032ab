# Being a drop-in front for vLLM

Tried as a platform engineer would try it, `vllm bench serve` completed no request through us, and a first reply took a fleet file written by hand.

## Streams that other people's readers can read

That benchmark takes a whole event for one `data:` line, so it fails on an `id:` line wherever that stands. Ids now come only with `X-Resumable: 1` or `Last-Event-ID`.
Leaving them out made every request complete, and I nearly stopped there. Two things were still wrong, and both would have given false figures and no error:

- **It takes the first event for the first token.** Ours follows the `200` at once, so we would have shown a TTFT of a few milliseconds. Without ids that event now waits for the first token.
- **It strips the line ends from each read.** A keep-alive comment therefore never ends, and swallows the events after it. I first added a blank line to the comment, which is stripped too.
  Live, on simulated pods with prompts of 12,000 tokens, it then reported a mean TTFT of 3,464 ms where the cluster measured 1,109. Dropping keep-alives would break the promise of one a second,
  so the first event after one is now written together with `:` and a blank line. `tests/real/test_clients.py` holds its TTFT, latency and TPOT to the cluster's own.

## No fleet file

| Option | Verdict |
|---|---|
| A command that prints the file, and then `up --fleet` | One command more, for a file that a newcomer cannot yet judge. |
| `up --engine` with a guessed profile, corrected as it runs | It would start at once. But admission is only as good as the profile, and one factor of slowdown cannot correct six coefficients. |
| **`up --engine` times the first engine, and writes the file** | Chosen. From the command to `Serving` took 17 s on two CPU engines. |

The tokenizer is the one thing that a stock server does not give out. It is looked for where the engine says that its model is, and checked against `/detokenize`.

The warning about the store on a fresh dashboard was a race, seen for 1 to 3 s in 4 of 8 starts: a scheduler that had not yet made its first write said that the store took none.
For its first 10 s it now says that it does not know. None of 8 starts showed it afterwards. With three store nodes a second start does take no writes for a few seconds, and says so, so this fleet has one.
