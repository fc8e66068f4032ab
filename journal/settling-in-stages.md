# Settling in stages

**The problem.** A settler worked in rounds, and each round waited for the store four times over. With round trips of 1 s, a model of one partition at 5,500 requests/s billed 3,600 a second. It computed for 28% of the time, and waited for appends for 31%, to ask whether the store wanted room for 19%, and for saves for 18%. One failed call undid its whole batch, so [a successor could stand still](bugs/bug-a-new-settler-stood-still-on-a-slow-store.md).

## The options

These figures are of a prototype in that model, with a kill at 600 s and load until 900 s. Each row but the first and last is one run.

| Parts | Behind at 600 s | At worst | Kept |
|---|--:|--:|---|
| None | 208 to 242 s | 455 to 518 s | |
| Each call is retried alone | 102 s | 357 s | Yes |
| Also, reading, appending and saving run apart | 35 s | 312 s | Yes |
| Also, a successor rereads two minutes of the log, and a load skips settled facts | 36 s | 171 s | Yes |
| Also, verdicts are read beyond the backlog, and pages that only wait for marks sleep | 29 to 36 s | 129 to 133 s | Only the second |

Sixteen partitions kept up, but stood still for 600 s after a kill, and made three times the appends.

## The design

One loop applies entries and decides. It never waits for the store, only for news. Around it, one task reads ahead into a bounded queue, one saves, and one makes room. Each page's load and each append is a task of its own, in a window that retries it alone.

- A page that an entry needs is fetched as soon as the entry is in the queue, so 128 overlap.
- A successor reads the last 150 s of the log again, beside its calls. We first left that out, since prefetching seemed enough. At full size it then spent 150 s loading 1,200 pages.
- A save remembers the totals that it wrote, which saves two reads in a row.
- A call that is retried might land in a store that has been restored meanwhile. So after any failure a save first reads the checkpoint again.
- Reading beyond the backlog lets totals lead the checkpoint by any distance, which restores and 0.4.0 do not expect. We left it out. A settler that is slower than its load therefore still counts a final answer late.

[The measurements](where-a-settlers-time-goes.md) say what this reaches.

## A silent trio

On engines that do not repeat themselves, any trio may have saved a resume, so one silent trio stopped every bill.

| Option | Result |
|---|---|
| Only a request's own trio, or the log, saves its resumes | Rejected by reading. With the store away, a client whose region fails could not resume |
| **Event ids name the trios that have been silent for 20 s, and those may not save that request's resumes** | Chosen. Ids already named retired trios in that way, so no format changes |

Completions that were open in the first 20 to 25 s still wait, as do unfinished requests and `counted_through`. The cost is that a request which began during the silence cannot be resumed in the silent region while that is cut off from the others and the store.
