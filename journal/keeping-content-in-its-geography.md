# Keeping content in its geography

## The problem

Under mild load, 7 of 16 requests that were sent to `eu` with `inference_geo: "eu"` ran in `us`. Nothing could forbid it. Content leaves a
node on many paths: offers, renderings, fetched prefixes, replicas, handovers, replays, kept replies and unfinished replies.

## The design

`residency_of` turns a tenant's geos, a request's geo and a model's regions into two lists of regions: where pods and copies may be, and
where the caller's scheduler may be. The lists travel with the request. There are three checks, which share only `Residency.allows`:

1. Whoever chooses a recipient asks. The planner closes regions, and `Offers.make` drops any plan that names a pod outside, whoever made it.
2. A pod declines an offer unless both it and the node that it would answer are inside, and replays no tokens to a scheduler outside.
3. The runtime withholds a labelled message from a peer outside, and unlabelled KV cache from any other region.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What travels | Names of regions | Geos: a model's `regions` would need a second mechanism, and every pod would have to agree on each region's geo. A tenant's name: pods have no long list of tenants |
| Shared prefixes | The regions go into the root of the block hashes | A label on each cached block: real engines keep none. A check of fetch sources alone: an unbound request in the same cache domain may rightly fetch from anywhere. The planted bug `shared-blocks` is that design, and the campaign catches it |
| Telling an older node | A prefix on the digest that each member already states | A new field of `Member`: an older scheduler drops it from the members that it passes on, and members are compared for equality. A new protocol version: releases could not serve together |
| A resume at an older scheduler | `inference_geo` is in the fingerprint, so the event id is refused | Leaving it out, which would let a resume drop it too |
| A new kind of `Offer` for bound requests | No: a last field, which costs an unbound offer one byte | It would have kept those bytes as they were, but the next field of `Offer` would shift it |
| How a client learns | `X-Geos` on every answer | Only on the `421`: a client that began inside would send its resume, with the delivered text, abroad |
| Bound demand | Its share of each model's requests, as one more shortage term in both objectives | A floor for each region: it would forbid moving pods between two regions of one geo |

None of the rejected options was built, except as that planted bug, so they have no figures.

## What went wrong on the way

- Frames that waited for a look-up of their peer passed the runtime's check by. They now wait as messages, and go through it.
- The queue of late requests let eight ask at once. Requests for a full geography make no offers, so they sorted first and would have taken every turn. Each residency now has its own eight.
- A scheduler that was cut off from the only pod inside held a narrowed stream until its deadline, since its own pods kept it healthy. A hint alone did not cure it: one seed in the first 1,100 failed. It now lets the client go.
- Refusals for a geography with no pod throttled the heaviest other tenant. They no longer count as a lack of room.
- The built-in fleets gained geos, so the first `up` after an upgrade took its fleet for edited, and dropped the published tenants. The frozen states caught it.
- `roll` went back to 0.3.1 with a tenant bound, and exited with 0. That tenant was then served abroad. The supervisor's trial of a release now says whether it keeps restrictions, since both releases print the same version.
- `/tokenize` takes no key, so a bound tenant's text was rendered abroad when its own engines were down. A text with no tenant now stays in its scheduler's geo.
- An alias with a canary abroad gave `400` to that share of a bound tenant's conversations, at every try. They now go to its other models.
- A client with no scheduler inside ended with a connection error. It now hands back the `421`.

## What was measured

| Check | Result |
|---|---|
| The cores' campaign, on the seeds with geos from 300,001,000 | 3,700 of 3,700 passed, with 222,019 bound requests and 676,827 of their messages on links |
| The same through the API, from 300,000,100 | 100 of 100 passed |
| `tools.audit.residency`, live, twice | Passed. In the second run, 464 calls were made and 13 MB left `eu`, with none of their content |
| Unbound seeds 240,000,000 to 240,000,015, before and after | The same faults, outcomes and counts of messages |
| `sim` of `peak` on `lanternfall` at 0.025, before and after | The same requests were good. Egress differed by two parts in a million, for the new fields' bytes |
| `tests.api.test_request_cost`, before and after | 848 and 848 calls for a chat; 977 and 982 on a real engine; 10,941 and 10,953 for an idle second |
| Instructions for an unbound chat, at `681f624f` and its parent | 8.78 million before and 8.74 after on simulated servers; 30.73 and 30.77 on stand-in engines. Cachegrind counted 400 chats less 100 in that test's world, whose clients and engines are included. Blocks were hashed in Python in both |
| `sim` of `peak` likewise, for 30 s after 15 s, on new seeds 8501 to 8503 | 17,902, 17,910 and 18,577 were good before, and 17,907, 17,910 and 18,580 after. The runs took 49.5, 48.4 and 48.4 s of CPU, and then 49.8, 48.4 and 47.2, side by side on a busy machine |

## What it promises

1. No node sends a tenant's text, token ids or KV cache outside its `geos`, through any fault, drain, hedge or resume.
2. A scheduler outside answers `421` from the headers on every route with a body, and names the geos.
3. With `inference_geo` or a model's `regions`, no pod outside gets the content, and no scheduler outside but those that the caller called.
4. A geo that the fleet or the tenant lacks gets `400`, and `"global"` narrows nothing.
5. With no room inside, a new request waits or gets `429` or `503`, and an accepted one ends with an explicit error by its deadline. Other requests are served meanwhile.
6. No unbound request gets a hit on a bound one's blocks.
7. No hint names a region outside. After one answer, the shipped client and the front call only schedulers inside.
8. Once `tenants set` has succeeded, new requests, waiting ones and resumes obey the new `geos`.
9. All three settings are refused while a node of 0.3.1 is listed.
10. Records, the store, traces and schedulers' logs hold no content.
11. The sizer and the dealer keep pods inside for bound demand.

## Not done

- The controller counts a bound request's misses with all others, so a geography that is at its quota raises the whole fleet's debt.
- Fair shares and shedding are of the whole fleet. In one full geography, requests are throttled and refused, but none is shed.
- A narrowed request still counts towards the floor of the region where it arrived.
