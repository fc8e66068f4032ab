# On a full uplink, the front failed calls that completed without it

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** Of 60 chats of 48 KB over 1 Mb/s, 16 to 23 got `503` or `408`, in 55 s. The stock SDK alone completed all in 26 s.

**Cause.** The front sent an upload again after 0.6 s with no progress, though others were advancing, and so filled the link further.

**Fix.** As in our client, a slow upload that advances shows that the link is full. An unanswered try then has up to 10 s more, and a connection's timeout is no refusal. All 60 now complete in 26 s. A first version watched only bodies of over 14 KB, and a model that tested it saw 117 of 150 calls of 12 KB fail.

**Test.** `tests/api/test_front.py::test_a_stalled_upload_is_borne_while_slow_ones_show_that_the_link_is_full`.

**Cost.** On a full link, a frozen scheduler holds a call for those 10 s.
