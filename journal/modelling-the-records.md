# Modelling the records

The records rest on an argument about quorums and clocks, and a running system meets the bad orders of events too
rarely to test it. The design had been searched for safety, but the rules for restarts, joining trios and settling were
only argued. So they were modelled again, apart from the code, while the code was being written. The models are in
`tests/records/model/`. All figures are counts of model states, on one core.

## Four small models, not one

| Model | Question | States in CI | Largest search |
|---|---|--:|--:|
| `trio` | Does a complete view have every saved resume, through restarts, bad disks, wrong clocks and a restore? | about 100,000 | 130,000 |
| `roster` | Is that still so while a trio joins or leaves? | 868 | 868 |
| `settling` | Do racing settlers count each request once, and bill a call once? | random, and one small search | 1,243,489 |
| `replies` | Does a verdict agree with what the client read? It calls the product's `outcome` | about 130,000 | 190,000, and a million at random |

Each assumes what the one before shows. The search does about 15,000 states a second, so one model of everything was
never within reach. CI searches every single fault, and follows random histories with up to four. `THOROUGH=1` searches
the pairs.

Liveness is checked without temporal logic. Steps are either *moves*, which a working node makes sooner or later, or
*faults*. The graph of moves must have no cycle, and the goal must hold wherever no move is left. So from every state,
every order of moves reaches the goal once faults stop.

## Holes in the rules

Each is now a planted bug, which the tests must catch.

| The rule as first stated | What goes wrong | The rule now |
|---|---|---|
| A run that starts learns its trio's highest mark | That limits what it refuses, not what it speaks for. With a lost disk and a slow clock it covers a moment in which its last run took a fact | It starts from a time that two clocks agree on |
| A recorder takes any stamp that its own clock has reached | One fast clock takes a stamp early, and loses its disk. A slow peer takes the fact much later, and the two answers add up to "saved" | A peer must have confirmed the time, and remembers that it did |
| A refused fact is stamped again | Answers to two stamps share no recorder with the marks for either. The new stamp may also be past the event's 30 s, or the deadline | Count again from zero, and judge the new stamp afresh |
| A run locks its disk | A replacement machine has another disk, while the first is only cut off. The old run and one peer save a fact, and the new run and the other peer deny it | A new disk counts only once both peers know of it |
| A new request waits for nothing | Its `open` may never be saved. A client reads it to the end, goes back and hangs up, and the verdict is a sure `cancelled` | A resume proves a first leg with a missing end |
| A trio acknowledges nothing before it is listed | A partition may be settled past the trio's start before the listing reaches it | It is listed in every partition, and then refuses stamps behind any mark |
| Of one call, the first completed verdict is billed | Two settlers each think that theirs is the first | Billing follows the log's order |
| A recorder with a backlog sends no marks | Nothing, but verdicts wait for its last file | It marks as far as its oldest file, and drops a file only for receipts |
| A restore voids the gap | The gap was first taken to begin at a trio's highest mark, but two lagging recorders may hold older facts | It begins at the lowest |

The models check rules, and only `replies` runs any of the product's code. `settling` gets the log's order by a conditional append,
where the product lets the first completion in the log claim the call. [The campaign](the-campaign-through-the-api.md) checks the code.

## What the models leave out

These rules came later, and only the tests and the campaigns check them.

- Closing one recorder of a trio, by a vote, a notice or a drain, and speaking for an orderly pause. In `roster` a trio closes as one node.
- Facts with no stamp, and so `counted_through` and the holes.
- The wait for a receipt, start marks, withdrawals that come late, and the corrections that move a call's bill.
- Marking while reads of the marks time out, the facts that a scheduler keeps until the log has them, and notes of a stream's position.

## Limits that remain

The tests show that each of these really gives a wrong verdict.

- A recorder comes back with an old disk that still has its last receipt, while every clock of its trio goes back.
- An operator retires a trio that was only cut off, and it goes on saving resumes.

## Wrong guesses

- The first repair for clocks was to start a run at the later of its own clock and a peer's, and to refuse stamps from
  the future. The search broke that in twelve steps, with one wrong clock: the second row above.
- "Only a fault leaves a doubt" is false. A resume that runs into its deadline after an earlier connection completed is
  in doubt, rightly, since the client saw an error. So is one that races a reply which was made again.
- A mark that follows a single fast clock was planted as a bug, and is none. It refuses more, and claims nothing false.
- Random histories missed six of the trio's planted bugs in 4,000 tries each, which breadth-first search finds within
  90,000 states. They need one exact order of about twelve steps.
- Two rules of resuming are not shown to be needed here: that a late resume gives way, and that a replay's ids never
  count as recent. With either left out, random histories of three legs found no verdict that was both sure and wrong.
