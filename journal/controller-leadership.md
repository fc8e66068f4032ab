# A leader that can die at any moment

**Problem.** The controller spends money, so its failures are a pod launched twice, a pod that nobody ends, and a deposed leader that acts.

## What is remembered

| Option | Why not, or why |
|---|---|
| Keep the list of pods in the store | Two lists that can disagree: a crash between the launch and the write leaks a pod. |
| Keep nothing, and trust the provider's listing | An order still in flight is not listed, so the next leader orders again. |
| **Keep only intents; the listing says what exists** | An order is written first, and its name is its id. Whatever is listed is counted, whoever ordered it. |

Orders get no reply. They are repeated each second until a listing shows them, so a lost order, a lost reply and a change of leader
are all the same case. Simulated: with the leader killed at each eighth of a second through a replacement, and through 25 rounds of
kills, pauses and cuts with 15% of messages lost, late and doubled, launches equalled losses exactly.

## The term is not the lease's revision

That was the obvious fencing number. But a store that loses all its disks starts its revisions again, and the cloud would then ignore every
later leader for good. The term is kept in the controller's state instead, and a leader that finds the provider's fence above its own takes
over again above that.

## What the tests caught

- **Silence is not death.** A pod silent for three minutes was replaced if its region's schedulers were heard. With every pod's report
  broken, that replaced the whole fleet. Now most pods must be heard as well.
- **A check on the wrong quantity.** Refusals in one second were compared with all requests ever offered, so a scheduler claiming three
  refusals a request was believed, and 29 pods became 72.

Found by reading: roles changed only in a busy region, but a region whose few decode pods are full and whose prefill pods are idle does not
look busy. Decode running tight is now enough.
