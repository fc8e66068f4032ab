# A trio that has stopped

Three nodes that stop in order may be gone for good, or may start again without the store and serve. The log is the same in both
histories. So either the rest of the fleet waits or doubts, or the trio gives up serving without the store. Three faults came of
choosing badly: [a hidden hole](bugs/bug-a-dropped-trio-saved-in-no-hole.md), [doubt after `gates` was lowered](bugs/bug-fewer-gates-left-requests-in-doubt.md),
and verdicts that stood still in every region.

The choice now goes by how the nodes were stopped.

| How | The trio | The rest of the fleet |
|---|---|---|
| After `recorders --remove`, or the last by `lanternfall drain` | Closes, and saves nothing until the log lists it again | Waits for nothing |
| By signals, as when a whole fleet stops | Can serve without the store | Names it in new event ids at once. Only requests that were open as it stopped wait, and `counted_through` |
| By signals, and then dropped from the fleet file | The same | Retires it. Those requests are in doubt, and usage has a hole until `--stopped` |

## Options

| Option | Result |
|---|---|
| Every trio closes as its last node stops | Not built. A region that starts while the store is away could serve nothing |
| Retire a stopped trio though it is planned | Not built. A restart of a minute would leave lasting doubt where waiting gives the truth |
| Call a dropped trio stopped if its region remains | Built earlier, and wrong. The region can start again, cut off, before any new trio of it is listed |
| The same, once a new trio of the region is listed | Built and undone. One scheduler on the old fleet file still saves there unseen |
| Schedulers keep retired trios on their disks | Not built. One that was down during the change never hears |
| Every drained node closes | Not built. Operators also restart nodes with `drain`, one at a time |
| The last drained node closes, and signals leave a hole | Chosen. The second to stop has closed already, so two have |

An unfinished request does not wait for a stopped trio if every leg has ended and names that trio. It still waits for one that is only
silent, which is likely to hold another try of its call. For a stopped trio that is so unlikely that a correction may see to it.

## Opening a closed recorder without the store

A closed pod that restarts while the store is away leaves its trio with no spare. Two ways out were worked through on paper.

- **Its peers promise to list it before they next mark.** If both restart, one can forget while the pod still holds its promise. So a promise must name
  the runs of all three. The peer's listing would also make the pod's disk look old, and a peer that is rolled back or regrouped would break the promise.
- **It stays open, and the last peer closes it when that is needed.** That peer's cut-off former machine would then be a quorum by itself.

Each risks a wrong verdict to save a timeout after two faults, so neither was built.
