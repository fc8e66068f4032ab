// Tables that put the few rows worth reading first: engines by their health, and models and tenants by their traffic.

import { get } from "./api.js";
import { byId, count, draw, duration, html, number, percent, whole } from "./draw.js";
import { podsIn } from "./pools.js";

const LISTED_ENGINES = 6;
const LISTED_TENANTS = 10;
const TODAY_FRESH_MS = 10_000;
const STATE_TONES = { failing: "bad", silent: "bad", unknown: "dim", slow: "warn", leaving: "warn", booting: "dim", serving: "good" }; // Worst first.
const UNMEASURED = { silent: "No scheduler hears from it", unknown: "No scheduler answers" };

const today = new Map(); // Each tenant's settled totals, and when they were read.

export function drawEngines({ regions, models, has_real_engines }, picked) {
  const states = Object.keys(STATE_TONES);
  const pods = regions.flatMap((region) => region.pods).sort((one, other) =>
    states.indexOf(one.state) - states.indexOf(other.state) || Math.round(10 * other.memory_fraction) - Math.round(10 * one.memory_fraction));
  const inState = (state) => podsIn(regions, state);
  draw("engine-counts", html`<span>${count(podsIn(regions), has_real_engines ? "vLLM engine" : "simulated engine")}</span>
    ${states.filter(inState).map((state) => html`<span class="${STATE_TONES[state]}">${whole(inState(state))} ${state}</span>`)}`);
  const row = (pod) => html`<tr data-pod="${pod.name}" class="${pod.name === picked && "picked"}"><td>${pod.name}
    ${models.length > 1 && html`<td class="left">${pod.model ?? "–"}`}
    <td class="left ${STATE_TONES[pod.state]}">${pod.state}${pod.slowdown == null
      ? html`<td colspan="4" class="left fault">${pod.fault || UNMEASURED[pod.state]}`
      : html`<td>${pod.slowdown.toFixed(2)}×<td>${whole(pod.streams)}<td>${whole(pod.waiting)}<td>${percent(pod.memory_fraction)}`}`;
  draw("engines", html`<table><thead><tr><th>Pod${models.length > 1 && html`<th class="left">Model`}
    <th class="left">State<th title="Measured time over its profile's">Slowdown
    <th>Streams<th title="For prefill">Waiting<th title="GPU memory that requests hold">KV cache</thead>
    <tbody>${pods.slice(0, LISTED_ENGINES).map(row)}</tbody></table>
    ${pods.length > LISTED_ENGINES && html`<small>The least healthy ${LISTED_ENGINES}. Pick any other pod above.</small>`}`);
}

export function drawModels({ models }) {
  byId("models-card").hidden = models.length < 2;
  const row = (model) => html`<tr><td>${model.name}<td class="${!model.pods && model.offered_per_s > 0 && "bad"}">${whole(model.pods)}
    <td>${whole(model.streams)}<td>${number(model.offered_per_s)}
    <td class="${model.refused_per_s > 0 && "bad"}">${number(model.refused_per_s)}
    <td>${percent(model.good_fraction)}<td>${percent(model.hit_ratio)}`;
  draw("models", html`<table><thead><tr><th>Model<th>Pods<th>Streams<th>Offered<th>Refused<th>Good<th>Cache hits</thead>
    <tbody>${models.map(row)}</tbody></table>`);
}

/** Those that match the filter. An idle tenant has no rates, so it is found only by its whole name. */
function matching(tenants) {
  const name = byId("tenant-filter").value.trim();
  const found = tenants.filter((tenant) => tenant.name.includes(name));
  return name && !found.length ? [{ name, isIdle: true }] : found;
}

export async function refreshToday({ tenants }) {
  for (const { name } of matching(tenants).slice(0, LISTED_TENANTS)) {
    if (performance.now() < today.get(name)?.atMs + TODAY_FRESH_MS) continue;
    const totals = await get(`today/${encodeURIComponent(name)}`).catch(() => ({}));
    today.set(name, { ...totals, atMs: performance.now() });
  }
}

export function drawTenants({ tenants: busiest, unlocked, figures }) {
  const tenants = matching(busiest);
  const absent = figures.streams === null ? "No scheduler answers." : "No tenant has called in the last two minutes. Type a name to see its use today.";
  const limits = (tenant) => [
    tenant.max_requests_per_s && `${tenant.max_requests_per_s}/s`,
    tenant.max_streams && count(tenant.max_streams, "stream"),
    tenant.max_tokens_per_min && `${count(tenant.max_tokens_per_min, "token")}/min`,
    ...Object.entries(tenant.model_tokens_per_min).map(([model, limit]) => `${count(limit, "token")}/min of ${model}`),
  ].filter(Boolean).join(", ") || "none";
  const row = (tenant) => html`<tr><td>${tenant.name}
    <td>${whole(today.get(tenant.name)?.requests)}<small>${count(today.get(tenant.name)?.tokens, "token")}</small>
    ${tenant.isIdle ? html`<td colspan="10" class="left dim">No busy tenant has this name` : rates(tenant)}`;
  const rates = (tenant) => html`<td>${tenant.weight}<td class="limits">${limits(tenant)}<td>${whole(tenant.streams)}
    <td>${number(tenant.offered_per_s)}<td>${number(tenant.completed_per_s)}
    <td class="${tenant.rate_limited_per_s > 0 && "warn"}">${number(tenant.rate_limited_per_s)}
    <td class="${tenant.refused_per_s > 0 && "bad"}">${number(tenant.refused_per_s)}
    <td>${whole(tenant.prompt_tokens_per_s)}<td>${whole(tenant.output_tokens_per_s)}
    <td>${duration(tenant.mean_ttft_ms && tenant.mean_ttft_ms / 1000)}`;
  draw("tenants", tenants.length
    ? html`<table><thead><tr><th colspan="5"><th colspan="6" class="left">Each second, over the last ten
        <tr><th>Tenant<th title="Since midnight UTC. A request counts within two minutes of being final">Requests today<th>Weight<th title="Requests and streams at each scheduler, and tokens over the whole fleet">Limits<th>Streams<th>Offered<th>Completed
        <th title="Refused by its own limits">Rate-limited<th title="Within its limits, but not accepted">Refused
        <th>Tokens in<th title="Counted when a reply ends">Tokens out<th>Mean TTFT</thead>
        <tbody>${tenants.slice(0, LISTED_TENANTS).map(row)}</tbody></table>
      ${tenants.length > LISTED_TENANTS && html`<small>And ${count(tenants.length - LISTED_TENANTS, "quieter tenant")}.</small>`}`
    : html`<p class="empty">${unlocked ? absent : "Tenants are shown only with the key."}</p>`);
}
