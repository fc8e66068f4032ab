# One scheduler's unanswered name kept the front from the others

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** With one name of three unanswered, 40 and 144 of 150 calls got `503`. So did 68 of a burst of 150, when look-ups took 50 ms.

**Cause.** Each connection and probe looked its name up anew, and the event loop runs two look-ups at a time.

**Fix.** Each name has one thread and one look-up at a time, which all share. If that takes over 0.5 s, or the name server is away, the last answer is used. A first fix, for slow names alone, reused our client's, which leaves quick look-ups to the event loop.

**Test.** The last two of `tests/api/test_front.py`.

**Cost.** A thread for each scheduler that is given by name.
