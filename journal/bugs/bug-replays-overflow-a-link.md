# Many replays at once overflowed a link's queue

**Status:** fixed

**Found by:** a model that read the fix for long offers on narrow links

**How it showed.** In simulation, 60 clients with 20,000 tokens each resumed from a pod in another region. The pod's pacer dropped 52 messages, and the longest stall was 18.7 s. All replies still completed exactly.

**Cause.** Each replay sent its first piece at once, and another whenever its own timer fired, however full the queue was.

**Fix.** Replays to a region take turns under one timer. A first piece goes at once only while under a second is queued. Nothing is dropped now, and that stall is 16.7 s, nearly all of which is the pod's quota on the link.

**Test.** `tests/scheduler/test_far_pods.py::test_many_replies_that_are_replayed_together_do_not_jam_the_link`.

**Cost.** On a full link, a short replay waits for one piece of each other.
