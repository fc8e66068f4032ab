# A seeded, greedy or passed-through reply can fail after its client was away

**Status:** given up

**Found by:** the campaign through the API.

**How it showed.** A client resumed after more than 10 s, and got `resume_mismatch`. Its tokens stayed billed.

**Why no fix is possible.** A hang-up must stop the engine within 10 s, or a tenant could have any amount of unbilled work
done. The reply must then be made again, and an engine that does not repeat itself may make another. To splice the two would
be a wrong reply. To waive the tokens would make staying away a way to get them free.

**Test.** A case in `tests/engine/vllm/test_limits_of_resuming.py` is expected to fail.
