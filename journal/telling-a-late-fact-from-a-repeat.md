# Telling a late fact from a repeat

**The problem.** Recorders ship a fact at least once, and sometimes hours late. A settler knows a repeat by its verdict, but a full archive drops verdicts. After that, times had to tell the two apart. With a backlog they could not: 5 to 6% of requests were [never billed](bugs/bug-a-slow-backlog-was-never-billed.md), or 1.4 to 2.3% [were billed twice](bugs/bug-a-backlog-that-was-shipped-again-was-billed-twice.md).

## The check came first

`lanternfall campaign --backlog` runs real settlers in virtual time. It draws outages, slow stores, silent and starved trios, marks that stand still, repeated shipments, kills, rivals, freezes and restores. Its archive keeps 30 to 600 entries, and its disks can fill. Each call has a tenant of its own. On 0.4.0 it failed 56 of its first 60 seeds, most of them on `counted_through`.

Its recorders and its store are models, and it has no resumes. Its restores follow the manual: every node stops, and no table is ahead of its log. An earlier draft let tables be ahead, as only a damaged backup can make them. Some requests were then counted as both billed and waived, which is still so.

## The options

| Option | Result |
|---|---|
| More lulls for each scheduler | Not tried. A drain makes as many as it has shipments |
| Hold the release while a trio is behind, but not while it is silent | A prototype: 7 of 31 random runs were inexact |
| Never release past the slowest trio's marks | The prototype: 99 of 99 were exact, but the archive grew to 1.9 times its size in one case. Full disks refuse the backlog that would move the marks, so it can deadlock |
| **That, with eight bytes in place of each verdict when the store wants the room** | Exact, and the archive grew to 1.07 times its size in the same case. Chosen |
| Schedulers seal each page with its count | Not built. It needs a new format, and a page whose scheduler dies still needs the marks |

## The rule

A checkpoint has one bound, `forgotten`: an entry and a time. Every verdict up to that entry has a trace after it, unless its request began by that time. The time never passes the slowest trio's marks less 15 s, nor the oldest pending request that has not been carried. So a fact that began later is new exactly if its page has no verdict or trace of it.

The bound is checked against what the store says that it has dropped. If that is further, as after a release by 0.4.0, the settler falls back on its horizons, and names what expires.

Traces are stored as marks that say nothing, on pages of their own. So 0.4.0 reads past them, and no switch of format was needed. After a roll-back, a late fact expires as it did in that release.

## Wrong guesses, each found by the campaign

- We traced only when nothing else held the oldest entry. But a page was carried at most once a minute by the marks' time, and with full disks the marks stand still. 9 of 120 seeds never drained.
- We thought that a settler whose rival was no further on could trust its own pages. The rival may have carried them.
- We stored the lower bound that traces give with an open page. It outlived the traces, and one seed in about 400 billed twice.
- A page's traces are read after its verdicts, and a rival may release them in between. We looked only at what the first read said was dropped, and one seed in about 1,000 billed twice.
- We first planned margins for how horizons are thinned, and for rivals that thin them differently. The one stored bound made all of them needless.
