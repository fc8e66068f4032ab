# New: A store node that had waited for a give-back stopped its server while it led

**Status:** fixed

**Found by:** a developer, while fixing the store's give-back

**How it showed.** No run of it is recorded. The others would be left to notice that their leader had gone, and might have no majority to elect another until it was back.

**Cause.** A node that already votes, and must wait for a give-back, does so in a restricted server. That was replaced by the open one with no hand-over, unlike the one before it.

**Fix.** It hands over the lead first.

**Test.** `tests/cluster/store/test_giving_back.py::test_one_that_voted_while_it_gave_back_hands_over_before_its_server_stops`, with a stand-in for the server.

**Cost.** The hand-over's time, at such a start.
