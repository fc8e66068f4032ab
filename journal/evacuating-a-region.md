# Evacuating a region

Agents on three regions of eight servers lose one, with 120 s of notice (`--workload evacuation`). A noticed pod hands its cache only to its neighbours, which are going too.
So the region kept its conversations to the end, and the other two then had to compute a third of all contexts at once: the minute after the loss was 54% good.

## The design

A pod's report says how much of its notice is left. Where most of a region's pods have one, schedulers close that region to a long context, unless it is a warm turn whose cache is deepest there
and that wins a draw. The odds of losing the draw are 15 s over the time until the pods stop taking streams. Closing a region bars prefill and decode there, but not a fetch from it, so the planner's
search needed no change, and neither did residency. A request that has found no room elsewhere in three tries may use the region after all.

A review's trial gave each conversation a fixed moment to leave, from the hash of its 160th block. That needs a hash that stays the same from turn to turn, which a shorter context lacks.
A fresh draw for each turn needs none, since a conversation that has left has its deepest cache elsewhere, and is never let back.
