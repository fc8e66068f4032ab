// The row of headline figures. Each is over the last ten seconds, and its line over the last three minutes.

import { dollars, draw, duration, html, number, percent, sum, whole } from "./draw.js";

const MIN_SPAN_S = 30;
const TRANSPORTS = {
  reuse: "Most of the context was already at the decode pod",
  recompute: "The decode pod computed it",
  ship: "A finished KV cache was transferred to the decode pod",
  stream: "The KV cache was transferred while it was being computed",
};

export function drawFigures({ figures, history, ...snapshot }) {
  const seconds = (ms) => duration(ms == null ? null : ms / 1000);
  const idle = figures.offered_per_s == null ? "No scheduler answers"
    : !figures.offered_per_s && "No request in the last ten seconds";
  const tiered = snapshot.regions.some((region) => region.pods.some((pod) => pod.host_fraction != null));
  const tone = (figures.good_fraction ?? 1) < 0.99 ? "warn" : "good";
  draw("figures", [
    card("Goodput", number(figures.good_per_s), "requests/s",
      html`${figures.good_fraction != null && html`<span class="${tone}">${percent(figures.good_fraction)} good</span> ·`}
        ${number(figures.offered_per_s)} offered · ${number(figures.refused_per_s)} refused`,
      spark(history, "--green", "good_per_s", "offered_per_s")),
    card("Time to first token", seconds(figures.ttft_p50_ms), "median", idle || `p99 about ${seconds(figures.ttft_p99_ms)}`,
      spark(history, "--blue", "ttft_p50_ms", "ttft_p99_ms")),
    card("Inter-token latency", seconds(figures.itl_p50_ms), "median",
      figures.itl_p50_ms == null ? idle || "No reply ended in the last ten seconds"
        : `p99 about ${seconds(figures.itl_p99_ms)} · SLO ${seconds(snapshot.tpot_objective_ms)}`,
      spark(history, "--blue", "itl_p50_ms", "itl_p99_ms")),
    card("Prefix cache hit ratio", percent(figures.hit_ratio), "of prompt tokens",
      idle || html`${tiered && `${percent(figures.host_hit_ratio)} from host memory · `}
        ${percent(figures.forwarded_fraction)} of requests go to another region`,
      spark(history, "--violet", "hit_ratio", tiered && "host_hit_ratio")),
    card("Cost", dollars(snapshot.usd_per_hour), "an hour",
      html`${snapshot.usd_per_million_good != null && `${dollars(snapshot.usd_per_million_good)} per million good · `}
        <span title="Since midnight UTC, over every run on this state">${dollars(snapshot.today_usd)} today</span>`,
      spark(history, "--amber", "usd_per_hour")),
    mix(figures),
  ]);
}

const card = (title, figure, unit, note, chart) => html`
  <section><h2>${title}</h2><p class="figure">${figure}<span>${unit}</span></p><small>${note}</small>${chart}</section>`;

function mix({ transports, streams, output_tokens_per_s }) {
  const total = sum(Object.values(transports));
  const shares = Object.keys(TRANSPORTS).map((name) => [name, total ? (transports[name] ?? 0) / total : null]);
  return html`<section><h2>KV transport mix</h2>
    <div class="stack">${shares.map(([name, share]) => share > 0 && html`<span class="${name}" style="flex:${share}"></span>`)}</div>
    <div class="mix">${shares.map(([name, share]) => html`
      <span title="${TRANSPORTS[name]}"><b>${percent(share)}</b><i class="${name}"></i>${name}</span>`)}</div>
    <small style="margin-top:8px">${whole(streams)} open streams · ${whole(output_tokens_per_s)} tokens/s</small></section>`;
}

/** From zero up. A second series is dashed. */
function spark(history, colour, first, second) {
  const end = history.at(-1).at_s;
  const span = Math.max(end - history[0].at_s, MIN_SPAN_S);
  const top = Math.max(...history.flatMap((point) => [point[first] ?? 0, point[second] ?? 0])) || 1;
  const x = (point) => (100 - (100 * (end - point.at_s)) / span).toFixed(2);
  const runs = (name) => {
    const unbroken = [[]];
    for (const point of history) point[name] == null ? unbroken.push([]) : unbroken.at(-1).push(point);
    return unbroken.filter((run) => run.length).map((run) => ({
      line: run.map((point) => `${x(point)},${(30 - (28 * point[name]) / top).toFixed(2)}`).join(" "),
      floor: `V30H${x(run[0])}Z`,
    }));
  };
  return html`<svg class="spark" viewBox="0 0 100 30" preserveAspectRatio="none" style="color:var(${colour})">
    <title>The last ${whole(span)} seconds</title>
    <path class="area" d="${runs(first).map((run) => `M${run.line}${run.floor}`)}"/>
    <path class="second" d="${runs(second).map((run) => `M${run.line}`)}"/>
    <path d="${runs(first).map((run) => `M${run.line}`)}"/></svg>`;
}
