# A flood of long replies keeps the streams that it has begun

**Status:** given up

**Found by:** the simulation of floods (K15)

**How it showed.** One tenant filled two pods' memory with long replies in 10 s, and all ten requests of a tenant that came later were refused.

**Cause.** A tenant's share was limited only while another was active, and an accepted stream cannot be taken back.

**Fix.** Floods of replies whose length is known or usual are fixed. A tenant's new stream must leave as much free as that tenant holds already, up to 12% of a pod's memory and decode time. Servers of a decode pool are packed on purpose, so there the scheduler applies the rule to the region, up to 20%. Live, beside two flooding tenants, a light one now got 38 of 38 requests, where it had got 7 of 35.

Two more things shut it out beside ten or twenty. Throttling counted only prompts, so the light tenant looked as heavy as the floods. It now counts replies too, and spares any tenant that asks for under a fifth of the mean. And a rack's kept room was less than the one lane that a prefill needs, so that lane is now kept too.

**Why the rest is given up.** Replies that turn out far longer than their tenant's earlier ones can grow into that room. Reserving all of `max_tokens` was tried. It passes that test, but two idle racks then accepted 18 of 200 ordinary chats that allowed 32,000 tokens, where they accept all. That refuses far more than the bug does. To take memory back would end accepted streams on engines that cannot repeat them.

A tester also saw a light tenant refused after two of three flooded pods died. In simulation the flood had 294 accepted streams, and the last pod had room for 116. Recoveries go before every new request, as promised, and take the kept room too, so the light tenant was refused for 30 s, and up to 80 s on other fleets. Any room that is kept from them would put new work before a recovery, so no fix can keep that promise.

Growth cannot be fixed under it either. Until its replies outgrow their usual length, such a flood looks the same as the 200 ordinary chats, so it must be accepted as they are. Pausing its streams then frees no memory, and moving them needs the room that is lacking. Only giving one up frees any, and that makes it a recovery, which goes before the light tenant.

**Test.** `tests/scheduler/test_floods.py`. The ones about replies that turn out longer, and about lost pods, are expected to fail.

**Cost.** Among several tenants, a busy one stops at 83% of a pod's memory and 88% of its decode time, or 80% of a region's servers. `sim --fleet servers --scale 0.0125 --seed 11 --warmup 30 --seconds 30 --workload peak` was 92.2% good, and 92.4% before the rule covered several tenants. Racks were not measured. `Reply` has a new last field.

**What failed.** A fixed limit of 88% for each tenant let two fill the pod together. A limit from usage that is sampled each second refused short requests on an idle pod. Applying the pods' limit to servers once their region was nearly full kept room on only the last of four.
