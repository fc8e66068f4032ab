# A resume kept returning to a cut-off region that lacked its model

**Status:** open

**Found by:** the campaign, at seed 230002107 and about one seed in 150

**How it showed.** A region was cut off, and had pods of only one model. It broke off another model's stream, whose client came back for 300 s and then got `deadline_exceeded`, while another region had idle pods of that model.

**Cause.** `/health` passes while any model can be served, so nothing told the client to go further.

**Fix.** Before it breaks off a resume, the scheduler sends it `move-to` with a region that is out of its sight. The campaign's client now takes that hint, as the shipped client does.

**What is open.** The front follows no hints. A model that tested this fix found that a call through it timed out in the cut-off region in two runs of four, while the shipped client always completed. No fix has been tried.

**What is given up.** Failing `/health` would also move a client that knows only one balancer's URL. But a scheduler cannot tell a cut from the loss of the other region. The last living region would then leave its balancer, with all its models, for the sake of one stream. So such a client needs a URL for each region.

**Test.** `tests/scheduler/test_open_refusals.py::test_it_tells_a_stream_of_another_model_which_region_to_try`. Its case of a client that takes no hint is expected to fail.

**Cost.** A client may probe a region that is really gone.
