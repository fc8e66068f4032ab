# Giving way to resumes

**The problem.** On [8,640 live servers](a-region-that-recovers.md#what-only-full-size-showed) that were 72% idle, `resumes_first` made nearly all refusals, in bursts.
That rule exists because [resumes once starved](bugs/bug-a12-resumes-starve-behind-new-requests.md) behind their own tenant's new requests.

**Two causes.** We kept no logs of that run, so we found these by reading the code, and reproduced the first in the simulator.

- A resume counted as held back if it asked as new work more than a second after it *arrived*. But every resume whose pod has let go of it asks as new work for 2 s. So one that had spent
  a second in a slow scheduler counted before its first offer, even if an idle pod then took it at once.
- The report named only the tenant, so every scheduler of every region refused that tenant's requests for the model.

| Option | Result |
|---|---|
| **Count the second from the resume's first try** | On an idle fleet, a resume that is 1.5 s old used to get its tenant's next requests refused. Now all 20 are served |
| **Report one of the pods among which the resume looks first.** Only schedulers that also look there first refuse | With two regions of two cells, 2 of 8 schedulers refuse. At full size that would be about 4 of 236 |
| Refuse only at the resume's own scheduler | Not built. The cell's other schedulers would go on filling the same pods |
| Scope it by region, or by the cell's number | Not built. A region has ten cells, and a small model's pods are shared by several cells, or are all in another region |
| Make new requests best effort, and refuse none | Not built. Short ones would take each gap before it was large enough for the resume |

A resume that waits because its tenant has too many streams still holds back that tenant everywhere, since that share is of the whole fleet. It needs streams to fill 70% of all lanes.

**The cost.** Requests that spill over from other cells no longer give way. `Usage` has a new last field, which an older aggregator drops, so during an upgrade
a resume that waits for room may hold back requests only at its own scheduler. None of this has been run live at size.
