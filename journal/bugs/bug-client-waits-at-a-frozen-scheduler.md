# The client waited at a frozen scheduler for a call with no heartbeats

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** The list of models, a count of tokens and an unstreamed call with several prompts spent the SDK's whole timeout there.

**Cause.** Only a reply's silence had a limit.

**Fix.** Any try that has no answer probes its scheduler, and leaves once [another has answered a probe that its own has missed](../whose-silence.md) (rule 2). An unstreamed answer's body is part of its try, since the table of calls against faults showed the same wait there.

**Test.** `tests/api/test_no_worse_than_stock.py`.

**Cost.** A shared probe every 0.4 to 2 s, while a client's calls to a scheduler are all silent.
