// The row of headline figures. Each is over the last ten seconds, and its chart over the span that is picked.

import { chart } from "./chart.js";
import { compact, dollars, draw, duration, html, number, percent, sum, whole } from "./draw.js";

const TRANSPORTS = {
  reuse: "Most of the context was already at the decode pod",
  recompute: "The decode pod computed it",
  ship: "A finished KV cache was transferred to the decode pod",
  stream: "The KV cache was transferred while it was being computed",
};

export function drawFigures({ figures, history, ...snapshot }) {
  const seconds = (ms) => duration(ms == null ? null : ms / 1000);
  const spark = (format, colour, first, second) =>
    chart(history, [...(second ? [[second, "--dim", "dashed"]] : []), [first, colour, "filled"]], format);
  const roundTime = (ms) => (ms < 1000 ? `${compact(ms)} ms` : `${compact(ms / 1000)} s`);
  const idle = figures.offered_per_s == null ? "No scheduler answers"
    : !figures.offered_per_s && "No request in the last ten seconds";
  const tiered = snapshot.regions.some((region) => region.pods.some((pod) => pod.host_fraction != null));
  const tone = (figures.good_fraction ?? 1) < 0.99 ? "warn" : "good";
  draw("figures", [
    card("Goodput", number(figures.good_per_s), "requests/s",
      html`${figures.good_fraction != null && html`<span class="${tone}">${percent(figures.good_fraction)} good</span> ·`}
        <span>${number(figures.offered_per_s)} offered</span> · <span>${number(figures.refused_per_s)} refused</span>`,
      spark(compact, "--green", "good_per_s", "offered_per_s")),
    card("Time to first token", seconds(figures.ttft_p50_ms), "rough median", idle || `p99 about ${seconds(figures.ttft_p99_ms)}`,
      spark(roundTime, "--blue", "ttft_p50_ms", "ttft_p99_ms")),
    card("Inter-token latency", seconds(figures.itl_p50_ms), "median",
      figures.itl_p50_ms == null ? idle || "No reply ended in the last ten seconds"
        : html`p99 about ${seconds(figures.itl_p99_ms)} · <span>SLO ${seconds(snapshot.tpot_objective_ms)}</span>`,
      spark(roundTime, "--blue", "itl_p50_ms", "itl_p99_ms")),
    card("Prefix cache hit ratio", percent(figures.hit_ratio), "of prompt tokens",
      idle || html`${tiered && `${percent(figures.host_hit_ratio)} from host memory · `}
        ${percent(figures.forwarded_fraction)} of requests go to another region`,
      spark(percent, "--violet", "hit_ratio", tiered && "host_hit_ratio")),
    card("Cost", dollars(snapshot.usd_per_hour), "an hour",
      html`${snapshot.usd_per_million_good != null && `${dollars(snapshot.usd_per_million_good)} per million good · `}
        <span title="Since midnight UTC, over every run on this state">${dollars(snapshot.today_usd)} today</span>`,
      spark((usd) => `$${compact(usd)}`, "--amber", "usd_per_hour")),
    mix(figures),
  ]);
}

const card = (title, figure, unit, note, spark) => html`
  <section><h2>${title}</h2><p class="figure">${figure}<span>${unit}</span></p><small>${note}</small>${spark}</section>`;

function mix({ transports, streams, output_tokens_per_s }) {
  const total = sum(Object.values(transports));
  const shares = Object.keys(TRANSPORTS).map((name) => [name, total ? (transports[name] ?? 0) / total : null]);
  return html`<section><h2>KV transport mix</h2>
    <div class="stack">${shares.map(([name, share]) => share > 0 && html`<span class="${name}" style="flex:${share}"></span>`)}</div>
    <div class="mix">${shares.map(([name, share]) => html`
      <span title="${TRANSPORTS[name]}"><b>${percent(share)}</b><i class="${name}"></i>${name}</span>`)}</div>
    <small style="margin-top:8px">${whole(streams)} open streams · <span>${whole(output_tokens_per_s)} tokens/s</span></small></section>`;
}
