// The latest requests, and one request's record: what happened when, the plan that won, and those that lost.

import { count, dollars, draw, duration, html, percent, timeOfDay, whole } from "./draw.js";

const TONES = { completed: "good", failed: "bad", cancelled: "dim", unknown: "warn", moved: "warn", resumed: "warn" };

export function drawRequests({ requests, unlocked }, picked) {
  const row = (request) => html`<tr data-request="${request.id}" class="${request.id === picked && "picked"}">
    <td><button>${timeOfDay(request.at_s)}</button><td class="left tenant" title="${request.tenant}">${request.tenant}
    <td class="left">${request.scheduler.replace(/-scheduler-.*/, "")}
    <td>${whole(request.prompt_tokens)}<td>${request.cached_tokens === null ? "unknown" : percent(request.cached_tokens / request.prompt_tokens)}
    <i class="${request.transport}" title="${request.transport}"></i>
    <td class="breaks ${TONES[request.status]}">${request.moved && html`<span class="warn">moved, </span>`}${request.status ?? "pick to see"}`;
  draw("requests", requests.length
    ? html`<table><thead><tr><th>At<th class="left">Tenant<th class="left">Region<th>Prompt<th title="The colour is its KV transport">Hit<th>Status</thead>
        <tbody>${requests.map(row)}</tbody></table>`
    : html`<p class="empty">${unlocked ? "None has been seen." : "Requests are shown only with the key."}</p>`);
}

export const drawNoRequest = (why) => draw("request", html`<p class="empty">${why}</p>`);

export function drawRequest(record) {
  const { status, error, usage, unaccounted_for, plan, earlier_plans, timeline } = record;
  const remarks = [record.tenant, record.model, record.final ? "final" : "not final yet",
    record.usage_in_doubt && "usage in doubt", record.waived && "not billed, since it repeats a call"];
  const cached = usage?.prompt_tokens_details.cached_tokens ?? null;
  const step = (event) => html`<li><time>${duration(Math.max(event.at - timeline[0].at, 0))}</time>
    <p class="${TONES[event.event]}"><b>${event.event.replace("_", " ")}</b> <span>${detail(event)}</span></p>`;
  const used = usage
    ? `${count(usage.prompt_tokens, "token")} in, ${cached === null ? "cache hit unknown" : `${whole(cached)} cached`} · ${whole(usage.completion_tokens)} out`
    : `Records may be missing from ${unaccounted_for.join(", ") || "the store"}`;
  draw("request", html`
    <p><span class="pill ${TONES[status]}">${status}${error && `: ${error}`}</span>
      <span class="dim">${used}</span></p>
    <p class="dim">${remarks.filter(Boolean).join(" · ")}</p>
    <h3>Timeline</h3><ol class="timeline">${inOrder(timeline).map(step)}</ol>${plan && [...earlier_plans, plan].map(choice)}`);
}

/** A record lists one connection after another, but one may end after the next began. The arrival stays first. */
const inOrder = (steps) => [...steps.slice(0, 1), ...steps.slice(1).sort((one, other) => one.at - other.at)];

function detail({ event, scheduler, source_pod, decode_pod, reason }) {
  const fetched = source_pod ? `, with a prefix from ${source_pod}` : "";
  if (event === "moved") return `to ${decode_pod}${fetched}`;
  if (event === "accepted") return `on ${decode_pod}${fetched}`;
  if (event === "resumed") return `at ${scheduler}`;
  return { length: "at its length limit", stop: "at a natural stop" }[reason] ?? reason;
}

/** A plan can lose though it is cheaper, as when it would be late. */
function difference(share) {
  const size = `${Math.abs(100 * share).toFixed(Math.abs(share) < 0.1 ? 1 : 0)}%`;
  return size === "0.0%" ? "the same" : `${size} ${share < 0 ? "cheaper" : "dearer"}`;
}

function choice(won, index) {
  const parts = [["reuse", won.reused_tokens, "cached"], ["ship", won.moved_tokens, "transferred"], ["recompute", won.recomputed_tokens, "computed"]];
  const row = (plan) => html`<tr><td>${plan.prefill_pod !== plan.decode_pod && `${plan.prefill_pod} → `}${plan.decode_pod}
      <span class="dim"><i class="${plan.transport}"></i>${plan.transport}</span>
    <td>${duration(plan.predicted_s)}<td>${dollars(plan.cost_usd)}
    <td>${plan === won ? html`<b class="good">won</b>` : won.cost_usd > 0 && difference(plan.cost_usd / won.cost_usd - 1)}`;
  return html`<h3>${index ? "The plan after a failover or migration" : "The plan, and those that lost"}</h3><p>${won.reason[0]?.toUpperCase()}${won.reason.slice(1)}.</p>
    <table class="plans"><thead><tr><th>Prefill → decode<th title="For the next token, as predicted">Wait
      <th title="Lane time at congestion prices, egress and delay">Cost<th></thead>
      <tbody>${[won, ...won.alternatives].map(row)}</tbody></table>
    <div class="stack">${parts.map(([kind, tokens]) => tokens > 0 && html`<span class="${kind}" style="flex:${tokens}"></span>`)}</div>
    <p class="legend">Context${won.estimated && " (estimated)"}: ${parts.map(([kind, tokens, words]) => html`<span><i class="${kind}"></i>${whole(tokens)} ${words}</span>`)}</p>
    ${won.host_tokens > 0 && html`<p class="legend">${whole(won.host_tokens)} of ${whole(won.cached_tokens)} cached tokens came from host memory</p>`}`;
}
