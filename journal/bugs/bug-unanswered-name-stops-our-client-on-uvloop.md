# Under uvloop, one unanswered name held up our client's other calls

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** With one name of three unanswered, calls of 5 s took up to 20 s, and 2 of 120 missed a deadline of 12 s.

**Cause.** As [at the front](bug-one-unanswered-name-stops-the-front.md), each probe of the lost name took one of the loop's two threads for look-ups.

**Fix.** Connections to a name first share one look-up, on a thread of its own. A first version used the loop's pool, and a model that tested it saw an application's backlog there fail calls. The loop sees only a name that has just been answered, and only if it has several addresses.

**Test.** The last of `tests/api/test_client_names.py`.

**Cost.** A name with several addresses is looked up twice for a new connection.
