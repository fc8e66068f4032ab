// One page of the tenants that have called today. The dashboard's process sorts and filters them.

import { byId, compact, count, draw, duration, html, number, timeOfDay, whole } from "./draw.js";

const limitsOf = (tenant) => [
  tenant.geos?.length && `only in ${tenant.geos.join(" or ")}`,
  tenant.max_requests_per_s && `${tenant.max_requests_per_s}/s`,
  tenant.max_streams && count(tenant.max_streams, "stream"),
  tenant.max_tokens_per_min && `${count(tenant.max_tokens_per_min, "token")}/min`,
  ...Object.entries(tenant.model_tokens_per_min).map(([model, limit]) => `${count(limit, "token")}/min of ${model}`),
].filter(Boolean).join(", ") || "none";

const rates = (now) => html`<td>${whole(now.streams)}
  <td>${number(now.offered_per_s)}<small>${number(now.completed_per_s)} completed</small>
  <td class="${now.rate_limited_per_s > 0 && "warn"}">${number(now.rate_limited_per_s)}
  <td class="${now.refused_per_s > 0 && "bad"}">${number(now.refused_per_s)}
  <td>${compact(now.prompt_tokens_per_s)} in<small>${compact(now.output_tokens_per_s)} out</small>
  <td>${duration(now.mean_ttft_ms && now.mean_ttft_ms / 1000)}`;

const row = ({ name, requests_today, tokens_today, now }) => html`<tr><td class="wraps"><span class="name">${name}</span>
  ${now && html`<small>weight ${now.weight} · limits: <span class="limits">${limitsOf(now)}</span></small>`}
  <td><span class="today">${whole(requests_today)}</span><small>${compact(tokens_today)} tokens</small>
  ${now ? rates(now) : html`<td colspan="6" class="dim">Not among the busiest now`}`;

export function drawTenants({ tenants: { rows, page, pages, first, matching, read_at_s }, unlocked, figures }) {
  const name = byId("tenant-filter").value.trim();
  const absent = !unlocked ? "Tenants are shown only with the key."
    : figures.streams === null ? "No scheduler answers."
    : read_at_s === null ? "Today's totals have not been read yet."
    : name ? `No tenant that is busy now, or has usage today, has “${name}” in its name.` : "No tenant has usage today.";
  draw("tenants", rows.length
    ? html`<table class="stacks"><thead><tr><th>Tenant<th title="Since midnight UTC. A request counts within two minutes of being final">Requests today
        <th>Streams<th>Offered/s<th title="Refused by its own limits">Rate-limited/s<th title="Within its limits, but not accepted">Refused/s
        <th title="Tokens out are counted when a reply ends">Tokens/s<th>Mean TTFT</thead><tbody>${rows.map(row)}</tbody></table>`
    : html`<p class="empty">${absent}</p>`);
  const turn = (to, label) => html`<button data-turn="${to}" ${(to < 0 || to >= pages) && "disabled"}>${label}</button>`;
  draw("tenant-pages", rows.length > 0 && html`<p class="dim">${pages > 1 && `${whole(first)} to ${whole(first + rows.length - 1)} of `}${count(matching, "tenant")} ·
    ${read_at_s === null ? "today's totals have not been read yet" : `today's totals were read at ${timeOfDay(read_at_s)}`}</p>
    ${pages > 1 && [turn(page - 1, "Previous"), turn(page + 1, "Next")]}`);
}
