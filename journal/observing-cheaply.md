# Observing for under 3% of the request path

**Problem.** Operators need metrics, traces and logs. All three are made in the scheduler, whose CPU is the scarcest, so together
they were allowed 3% of it.

## How to measure it

The obvious way is to run with and without, and compare CPU per request. That cannot work on a shared machine. Ten live runs of one
workload gave 1.82 to 2.24 ms a request, and the run with tracing *off* (2.13) cost more than one that traced everything (2.00).

So the scheduler was sampled instead: `ITIMER_PROF`, and a handler that files each stack under counters, scrapes, `Witness.note`, log lines,
traces or the rest. Each run has 3,100 to 3,800 samples, so a figure of 1% is good to about ±0.2, and 3% to ±0.3. A bare `+=` inside
a serving function counts as serving, as do the two clock reads that a stream makes for its timeline.

All are live: one region, one scheduler, eight pods, `peak` at load 0.4 (175 requests/s, about a third of a core), seed 1, 40 s, a scrape
each 15 s, and a load average of 30 to 50 on 32 cores. Figures are percent of the scheduler's samples.

| Version | Traced | Collector | Counters | Scrapes | Note | Log | Traces | All |
|---|---|---|---|---|---|---|---|---|
| prometheus_client's instruments | 1% | answers | 2.33 | 0.10 | 0.06 | 0.16 | 0.35 | **3.0** |
| | all | answers | 2.04 | 0.06 | 0.47 | 0.69 | 1.19 | **4.5** |
| | all | hangs | 2.43 | 0.19 | 0.81 | 0.65 | 0.13 | **4.2** |
| Plain numbers | none | | 0.59 | 0.06 | 0.08 | 0 | 0 | 0.7 |
| | 1% | answers | 0.42, 0.32 | 0.09, 0.06 | 0.12, 0.14 | 0.09, 0.03 | 0.18, 0.17 | 0.9, 0.7 |
| | all | answers | 0.68 | 0.06 | 0.36 | 0.80 | 1.07 | **3.0** |
| | all | dead | 0.65 | 0.09 | 0.15 | 0.62 | 1.03 | 2.5 |
| | all | hangs | 0.50 | 0.27 | 0.18 | 0.71 | 0.12 | 1.8 |
| And a skipped trace is not logged | all | answers | 0.47 | 0.05 | 0.16 | 0.44 | 1.10 | 2.2 |

Every run had 7,010 good requests of 7,010. In the runs that hang, five scrapers also asked for `/metrics` and never read it.

## What that showed

**The wrong guess was that traces would be the expense.** All the design went into them, and at the default rate they are 0.2%. The
expense was the counters that nobody had suspected: a dozen or so calls a request into prometheus_client, each with a lock and some
with a label look-up. They are now plain numbers, and the library only formats them at a scrape. The cores' metrics were read that way from the start.

**Anyone can ask to be traced,** with one header. So the queue of traces is emptied once a second and holds 25, which makes its bound a rate.
The log has the same cap, at 50, because the moment when every request fails is the worst one to write a line for each.

## Options not taken, and not measured

- **OpenTelemetry's SDK.** It wants a span open during the request, and exports from a thread that would contend for the interpreter
  with token delivery. We use only its protobuf definitions. The price is that we read the `OTEL_` variables ourselves, and only the common ones.
- **Spans from pods.** They would need the trace id in every offer, and clocks that agree. The scheduler already knows when each plan took over.
- **Spans from the ledger's records.** A long stream's first record has left the scheduler's memory before it ends, so a stream keeps its own list of plans.

## Checks

A rule on a misspelt series passes its own unit test and never fires. So the live test also asks a real Prometheus for every selector in the rules. For
the same reason, the counters that alerts watch start at 0 and do not wait for their first event. `NoScheduler` was first `up == 0`, which is never true on
Kubernetes, where a pod that is not running stops being a target.

Debian builds Prometheus without Kubernetes discovery, and its promtool rejects `kubernetes.yml`. That file is unchecked.

Debian also changes the default data directory to one for the whole machine. The live test at first shared it between runs, so 33 nodes were "up" in a
cluster of 13, and old samples could have answered for a missing series. That came to light when one run found a rule unhealthy. The error's text was
not kept, so the old samples are the likely cause and not a proven one. Each run now has its own directory, and the test prints a rule's error.

## What it cost in the end

Live, with one scheduler at 175 requests/s, all this took 0.7 to 0.9% of its CPU by default, and at most 2.5% when every request asked
for a trace. A dead or hung collector changed no latency.
