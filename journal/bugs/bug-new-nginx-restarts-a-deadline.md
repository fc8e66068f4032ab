# New: The shipped nginx started a deadline again

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** With one scheduler's packets dropped, every second request with a deadline of 3 s heard its ending
after 3.55 s.

**Cause.** After 1 s with no connection, nginx sent the same `X-Deadline-Ms` to the next scheduler.

**Fix.** A request with that header goes to another only within 0.1 s, as after a refused connection.

**Test.** `tests/api/test_nginx.py::test_behind_it_no_deadline_starts_again_at_a_second_scheduler`.

**Cost.** Such a request gets nginx's `504`, and its client must send it again, as OpenAI's SDKs and ours do.
