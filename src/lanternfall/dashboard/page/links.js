// Every directed link twice: on a map, to see trouble at a glance, and in a matrix, to read it. One has its history.

import { chart } from "./chart.js";
import { bitRate, bytes, draw, duration, html, number } from "./draw.js";

const DEGRADED_SHARE = 0.1;
const NARROW_SHARE = 0.5; // Of its usual capacity.
const MIN_FLOW_GBPS = 0.01;
const MAP = { width: 340, height: 220, bow: 9 };

const idOf = (link) => `${link.source} → ${link.target}`;

/** By the link gate's estimate, since that is what plans are made from. */
function toneOf({ health, estimated_gbps, usual_gbps, reserved_gbps }) {
  if (health === "cut") return "bad";
  if (health === "unknown") return "dim";
  return estimated_gbps < NARROW_SHARE * Math.min(usual_gbps, reserved_gbps) ? "warn" : "";
}

const describe = (link) =>
  `${link.used_gbps == null ? "" : `carrying ${bitRate(link.used_gbps)}, `}KV cache ${bitRate(link.cache_gbps)} · ` +
  `capacity in Gb/s: estimated ${number(link.estimated_gbps)}, ${link.true_gbps == null ? "" : `true ${number(link.true_gbps)}, `}` +
  `reserved ${number(link.reserved_gbps)}${link.backlog_s > 0 ? ` · backlog ${duration(link.backlog_s)}` : ""}`;

export function drawLinks({ regions, links, history, charted_link, is_emulated }, picked) {
  const chosen = links.find((link) => idOf(link) === picked) ?? links[0];
  if (!chosen) return;
  draw("map", map(regions, links, chosen));
  draw("matrix", matrix(regions, links, chosen, is_emulated));
  draw("link-history", html`<p><b>${charted_link}</b> <span class="dim">carried
    ${is_emulated && `${bytes(history.carried_gb)} in this time, with`} ${history.cache_gb === 0 ? "no" : `${bytes(history.cache_gb)} of`} KV cache${!is_emulated && " in this time"}</span></p>
    ${chart(history, [["used_gbps", "--amber", "filled"], ["cache_gbps", "--green", "filled"]], bitRate, { x: 3, y: 2 })}
    <small>Estimated capacity</small>${chart(history, [["estimated_gbps", "--estimated", "filled"]], bitRate, { x: 3, y: 1 })}`);
  const button = (gbps, label, kind) => html`<button class="${kind}" data-gbps="${gbps}"
    data-from="${chosen.source}" data-to="${chosen.target}">${label}</button>`;
  draw("link-actions", html`<p><b>${idOf(chosen)}</b> <span class="dim">${describe(chosen)}</span></p>
    ${button(DEGRADED_SHARE * chosen.usual_gbps, "Degrade to a tenth", "danger")}${button(0, "Cut", "danger")}
    ${button(chosen.usual_gbps, "Restore")}`);
}

/** Only an emulator counts every byte. On real links the bold figure is therefore the KV cache's. */
function matrix(regions, links, chosen, isEmulated) {
  const named = new Map(links.map((link) => [idOf(link), link]));
  const cell = (link) => {
    if (!link) return html`<td class="none"></td>`;
    const along = (gbps) => `${(100 * Math.min(gbps / link.reserved_gbps, 1)).toFixed(1)}%`;
    const bar = (kind, gbps) => gbps > 0 && html`<i class="${kind}" style="width:${along(gbps)}"></i>`;
    const capacity = ["cut", "unanswered"].includes(link.health) ? link.health : `of ${bitRate(link.estimated_gbps)}`;
    return html`<td><button class="link ${link === chosen && "picked"}" data-link="${idOf(link)}" title="${idOf(link)}: ${describe(link)}">
      <b>${isEmulated ? bitRate(link.used_gbps) : `KV ${bitRate(link.cache_gbps)}`}</b><small class="${toneOf(link)}">${capacity}</small>
      <span class="gauge reserved">${bar("estimated", link.estimated_gbps)}${bar("used", link.used_gbps)}${bar("cache", link.cache_gbps)}${
        link.true_gbps != null && html`<i class="truth" style="left:${along(link.true_gbps)}"></i>`}</span>
      ${isEmulated && html`<small class="${link.cache_gbps > 0 && "good"}">KV ${bitRate(link.cache_gbps)}</small>`}</button>`;
  };
  return html`<table class="stacks" style="--columns:${regions.length}">
    <thead><tr><th>${regions.map(({ name }) => html`<th>to ${name}`)}</thead>
    <tbody>${regions.map((from) => html`<tr><th><small>from</small> ${from.name}
      ${regions.map((to) => cell(named.get(idOf({ source: from.name, target: to.name }))))}`)}</tbody></table>`;
}

function map(regions, links, chosen) {
  const { width, height, bow } = MAP;
  const places = new Map(regions.map(({ name }, index) => {
    const angle = 2 * Math.PI * (index / regions.length - 0.25);
    const sag = regions.length === 3 ? 20 : 0; // A triangle's middle is above its centre.
    return [name, [width / 2 + 0.42 * width * Math.cos(angle), height / 2 + sag + 0.41 * height * Math.sin(angle)]];
  }));
  const widest = Math.max(...links.map((link) => link.estimated_gbps ?? 0), 1);
  const arc = (link) => {
    const [[x1, y1], [x2, y2]] = [places.get(link.source), places.get(link.target)];
    const bend = bow / Math.hypot(x2 - x1, y2 - y1); // To its own left, so the two directions part.
    const d = `M${x1},${y1} Q${(x1 + x2) / 2 + bend * (y2 - y1)},${(y1 + y2) / 2 - bend * (x2 - x1)} ${x2},${y2}`;
    const thickness = 1 + ((regions.length > 4 ? 2 : 4) * (link.estimated_gbps ?? 0)) / widest;
    return html`<g><path d="${d}" stroke-width="${thickness.toFixed(1)}" data-link="${idOf(link)}"
      class="${toneOf(link)} ${link === chosen && "picked"}"><title>${idOf(link)}: ${describe(link)}</title></path>
      ${link.cache_gbps > MIN_FLOW_GBPS && html`<path class="flow" d="${d}" stroke-width="2"/>`}</g>`;
  };
  const place = ({ name, figures }) => html`<g transform="translate(${places.get(name).join(" ")})">
    <rect x="-39" y="-17" width="78" height="34" rx="9"/><text y="-2">${name}</text>
    <text y="10" class="dim">${number(figures.offered_per_s)} req/s</text></g>`;
  return html`<svg viewBox="0 0 ${width} ${height}" role="img" aria-label="Regions and links">${links.map(arc)}${regions.map(place)}</svg>`;
}
