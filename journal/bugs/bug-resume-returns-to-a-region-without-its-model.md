# A resume kept returning to a cut-off region that lacked its model

**Status:** fixed, and given up for a client that knows only a balancer's URL

**Found by:** the campaign, at seed 230002107 and about one seed in 150

**How it showed.** A region was cut off, and had pods of only one model. It broke off another model's stream, whose client came back for 300 s and then got `deadline_exceeded`, while another region had idle pods of that model.

**Cause.** `/health` passes while any model can be served, so nothing told the client to go further.

**Fix.** Before it breaks off a resume, the scheduler sends it `move-to` with a region that is out of its sight. The campaign's client now takes that hint, as the shipped client does.

A model that tested this fix found that a call through the front still timed out there, in two runs of four. When a reply is broken off after a hint, the front now looks in that region first.

**What is given up.** Failing `/health` would also move a client that knows only one balancer's URL. But a scheduler cannot tell a cut from the loss of the other region. The last living region would then leave its balancer, with all its models, for the sake of one stream. That was built, and simulated with two regions and a deadline of 100 s. After a cut the stream completed. After the other region's death, the living one failed `/health` for 84 s, where it now never does. So it was left out, and such a client needs a URL for each region.

A health check for each model would not have that cost, but a balancer could use it only by reading each body and keeping a pool for each model. Answering such a resume with `503` does not help either, since a balancer that prefers the near region retries inside it.

**Test.** `tests/scheduler/test_open_refusals.py::test_it_tells_a_stream_of_another_model_which_region_to_try`. Its case of a client that takes no hint is expected to fail. For the front, `tests/api/test_front.py::test_a_reply_that_is_broken_off_goes_to_the_region_that_was_named`.

**Cost.** A client may probe a region that is really gone.

## The exact conditions of the limit

**A client with only a balancer's URL can keep resuming in a cut-off region that lacks its model.** Other models keep `/health` passing there, so the stream misses its deadline. Give our client or the front a URL for each region. *Why:* The balancer does not know which model a resume needs.
