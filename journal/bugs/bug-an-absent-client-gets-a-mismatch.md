# A seeded, greedy or passed-through reply can fail after its client was away

**Status:** given up

**Found by:** the campaign through the API.

**How it showed.** A client resumed after more than 10 s, and got `resume_mismatch`. Its tokens stayed billed.

**Why no fix is possible.** A hang-up must stop the engine within 10 s, or a tenant could have any amount of unbilled work
done. The reply must then be made again, and an engine that does not repeat itself may make another. To splice the two would
be a wrong reply. To waive the tokens would make staying away a way to get them free.

**Test.** A case in `tests/engine/vllm/test_limits_of_resuming.py` is expected to fail.

## The exact conditions of the limit

**On real engines, a seeded, greedy or passed-through reply can get `resume_mismatch` after its client was away for 10 s.** So can a completed reply whose copies are gone. The tokens that were written stay billed, and a completion that was already final stays `completed`. Resume promptly. *Why:* Such an engine cannot repeat a reply, and does not run on for an absent client.
