# The seventh audit: after streams without ids, the admission wait, default shedding and engine-side rendering

The checker wrote none of those. It found five faults, and each is fixed, with a test. No run showed a wrong, repeated or retracted token, a clean
short reply, or a limit exceeded. All runs are live, with default shedding, unless marked. The machine had 32 cores, and a load average of 35 to 60 in the
first pass and 50 to 110 in the second.

## What is promised

| Promise | Result |
|---|---|
| A completed stream is the reference's, and no token is ever changed | Kept, on racks, servers and real vLLM |
| An accepted request ends before its deadline, and never closes cleanly without an ending | **Broken** by fault 3. Otherwise kept, but see "A starved client" |
| Shortage is met at admission, and a resume never gets `429` | **Broken** for `flex` work by fault 4 |
| No memory and no link's share is exceeded | Kept |
| A stream has ids only if it asked. Without them it outlives its pod, and its record is final when it ends | Kept |
| A final answer never changes, and nothing reported is false | Status and usage were always true. The pods were **wrong** once: fault 5 |
| A burst waits its turn at admission | Kept for the stock SDK. **Broken** for our own client behind a proxy: fault 1 |
| A revoked key is refused, and `publish` names whoever has not heard | **Broken** at admission: fault 2 |
| What the store has confirmed is kept | Kept: nothing lost in 25 rounds, but for what the faults destroyed on every disk that had it |
| An honest tenant stays 99% good beside hostile ones | Kept in 43 of 44 rounds |

## The faults

1. **The shipped client gave up on the admission queue behind a proxy.** No `102` gets through, so it took the wait for a freeze, and raised after 20 s. Of a burst
   of 64, it failed 29 behind nginx and 28 behind Envoy, and the stock SDK none. It now has the SDK's timeout there, and fails none. Each of its tries still joins the queue anew.
2. **Requests that waited at admission outlived their key,** by 36 s in our run. Now 56 of those 64 get `401`; the other eight had been accepted.
3. **A resume that waited for an engine to render its prompt got a `504` at its deadline or later.** Clients take that for one scheduler's failure. It now gets the usual
   event, at the usual time. This was found by reading, and shown on the fake engine.
4. **Accepted `flex` work that lost its attempt asked again as a new request,** so in an overload others were admitted until its time ran out. With 12 slow servers at over twice their
   capacity, and 10 of them killed, 40 accepted requests missed a 40 s deadline, and 36 were `flex`. It is now recovered like any stream: 15 missed, and 11 in the second pass
   (simulated: 31, then 13; 86 at `30afe4a`). Our first fix broke the test of a falling link, so work whose transfer is revoked still yields for 2 s.
5. **A final answer named the pods of an earlier plan,** if the scheduler that had moved the stream was cut off and another recorded the completion. The resume carried the right pods, and the reader
   preferred the older, fuller record. It still would if a stream came back to a pair of pods that it had left.

## The runs

The first pass ran from `01d201a` to `505f094`, as fixes landed. The second ran on `ba0a576`, and found fault 5. The last column is `1e85e1d`, after that fix.

| | First pass | Second pass | After the last fix |
|---|---|---|---|
| The 31 scripts that reproduce known defects, six on real vLLM | All pass | 29 pass; two are explained below | All pass |
| `campaign` (simulated) | 800 seeds, 200 hostile, and 250 with an admission wait: all pass | 500 pass | |
| `tools.audit` on `laptop`: requests, faults | 2,793, 33: passed | 2,212, 25: passed | 1,461, 20: passed |
| The same on 12 tiered servers, with an admission wait | 3,770, 25: passed | 3,009, 18: **failed**, by the checker's error | |
| The same servers, slow and overloaded | 2,912, 8: **failed**; and 2,717, 8: **failed** | 2,767, 8: **failed** | |
| Stock and shipped clients; straight, Envoy and nginx; settings published meanwhile | 2,133 requests: passed | 1,150: passed | |
| The same on three "machines" on loopback, each killed or frozen whole | 1,456: passed, but without publishing | 1,326: passed | |
| The same on two real vLLM servers: greedy, seeded and relayed replies | 786: passed | 297: exact, but **many ran out of time** | 88, at half the rate: passed |
| `tools.audit.tenants` | Passed | **Failed** one round | That round, five times as long: passed |
| `tools.audit.store`, rounds | 16: one **stuck** | 9: passed | |
| `tools.audit.doors`; `readers` | Both passed | `doors` passed | |

## The other failures

- **The overloaded servers still fail** the audit's rule that a short reply with 30 s to spare completes. Each of those 11 to 15 got its error in time, as [promise 4's limit](../docs/guarantees.md) allows. Most are `flex` work that
  was started late on purpose, and then lost its KV cache. We guessed that recoveries pile up on the survivors, and tried making them wait for a better plan: 69 errors became 71 in five simulated runs, so that was dropped. It has since been [traced](time-in-hand.md), and is [better, but not cured](audit-eighth.md).
- **A starved client.** With five of six schedulers frozen just as 160 streams of one client process were due, that client raised the error itself for 54 of them. In three more tries it did so once (104 streams), and once at
  `30afe4a` (46). In the failing try it ran for 0.54 s and waited 0.66 s for a core, against a margin of 0.98 s; the scheduler ran for 0.11 s. It never happened with 40 or 60 streams, or in the first pass. It is now a stated limit.
- **The real engines were starved.** Their own logs show about 5 tokens a second for each stream, which cannot make 400 tokens in 40 s. Every ending was explicit and in time.
  Admission does not ask whether a reply of `max_tokens` could meet its deadline, so those requests were accepted.
- **`keyless_tokenize_stalls_streams`** saw three endings 0.02 to 0.22 s late, and a gap of 1.37 s. In an instrumented copy the worst gap (0.57 s) was the script's own event loop standing still (0.55 s), while another process got `/live`
  within 0.11 s; `30afe4a` gave 0.79 and 0.76 s. So we blame the script's starvation, though that copy did not fail. **`templates_differ`** lost a race for a port, and never started.
- **The tenants' round** had 2 late of 160, beside tiny requests. We have no record of where that time went. Side by side afterwards, this code and `30afe4a` were both 800 of 800.
- **The stuck store** had two nodes wiped and the third rolled back while they copied it, which is [known](audit-of-the-store.md).
- **The checker was wrong three times.** It took a scheduler to be back when it was launched, 2.5 s before it ran. It refused a `cached_tokens` of `null` on a resume, which is an honest "not known". And for a while it wanted an opening id from streams without ids.

## What stays `unknown`

In the four audits on `ba0a576` and `1e85e1d`, of the accepted requests that did not complete:

| | Did not complete | Stayed `unknown` |
|---|--:|--:|
| Resumable | 605 | 312 (52%; from 22% to 75% by run) |
| Without `X-Resumable`, or not streamed | 190 | 12 (6%) |
| All | 795 | 324 (41%) |

The first row follows how often schedulers restart, and has not improved: [a pod cannot settle them](saying-unknown.md). The second needs the request's own scheduler to be lost.
Completions are lost too if a scheduler's disk is wiped before the store is back: 76 in one run, which then say `unknown`.

## Not covered

Real networks, TLS, Kubernetes and the full-size fleet. Hostile tenants were not combined with real engines or proxies. The real engines ran float32 with no KV connector, and without tools, grammars or LoRA, but for what the scripts do.
The campaign has no real engines and no admission wait of its own. The runs on several machines, on real engines, in bursts and with frozen schedulers used scratch scripts; `python -m tools.audit.sdks` keeps the part with proxies and publishing.
