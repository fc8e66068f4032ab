// One row for each region and one square for each pod, and what the controller makes of them.

import { count, dollars, draw, html, number, percent, sum, whole } from "./draw.js";

// By the pods of the largest region: up to here each has a label, and then ever smaller squares.
const MAX_LABELLED_PODS = 6;
const MAX_LARGE_PODS = 30;
const MAX_MEDIUM_PODS = 72;
const NOTICE_S = 30;

const isServing = (pod) => pod.state === "serving" || pod.state === "slow";

/** Counts the regions' pods, drawn or not, that are in any of those states. With no state, it counts them all. */
export const podsIn = (regions, ...states) => sum(regions.flatMap(({ totals }) =>
  Object.entries(totals.states).filter(([state]) => !states.length || states.includes(state)).map(([, many]) => many)));

export function drawPools({ regions, is_emulated }, picked, chatting) {
  const pods = regions.flatMap((region) => region.pods);
  const most = Math.max(...regions.map((region) => region.pods.length));
  const size = most <= MAX_LABELLED_PODS ? "labelled" : most <= MAX_LARGE_PODS ? "large"
    : most <= MAX_MEDIUM_PODS ? "medium" : "small";
  const tiered = pods.some((pod) => pod.host_fraction != null);
  const label = (pod) => html`${pod.name.match(/-pod-(.+-\d+)$/)?.[1] ?? pod.name.replace(/.*-(?=\w+-\d+$)/, "")}<small>${pod.state === "serving"
    ? pod.streams ? count(pod.streams, "stream") : pod.activity : pod.state}</small>`;
  const chosen = pods.find((pod) => pod.name === picked);
  const square = (pod) => html`<button data-pod="${pod.name}" title="${pod.name}: ${describe(pod)}"
    class="pod ${pod.activity} ${pod.state} ${pod === chosen && "picked"} ${pod.name === chatting && "chatting"}"
    style="--fill:${Math.ceil(100 * Math.min(pod.busy_fraction, 1))}%">${size === "labelled" && label(pod)}</button>`;
  const priced = (pool) => html`<small title="${pool.profile}, ${dollars(pool.usd_per_hour)} an hour in all">${pool.name}:
    ${whole(pool.pods)} ${pool.market} at ${dollars(pool.usd_per_pod_hour)}</small>`;
  const row = ({ name, cloud, geo, schedulers, figures, pods, totals, pools = [], ...prices }) => {
    const all = podsIn([{ totals }]);
    // Pods stay in the order of their names, so that a square does not jump when its work changes.
    return html`<tr>
      <td><b>${name}</b><small>${cloud} · ${geo && `${geo} · `}<span class="${!schedulers && "bad"}">${count(schedulers, "scheduler")}</span></small>
      <td class="left"><div class="pods ${size}">${pods.map(square)}</div>
        ${all > pods.length && html`<small>The least healthy ${pods.length} of ${count(all, "pod")}</small>`}
      <td>${whole(totals.decoding)} of ${whole(podsIn([{ totals }], "serving", "slow"))}<small>${percent(totals.busy_fraction)} busy</small>
      ${tiered && html`<td>${percent(totals.host_fraction)}<small>full</small>`}
      <td>${number(figures.offered_per_s)}<small class="${(figures.good_fraction ?? 1) < 0.95 && "bad"}">${percent(figures.good_fraction)} good</small>
      <td>${pools.length ? pools.map(priced)
        : html`${dollars(prices.spot_usd_per_hour)}<small>${dollars(prices.on_demand_usd_per_hour)} on demand</small>`}`;
  };
  draw("pools", html`<table class="stacks">
    <thead><tr><th>Region<th class="left">Pods<th title="Pods that hold streams now, of those that serve">Decoding
      ${tiered && html`<th>Host memory`}<th>Requests/s<th>${regions.some((region) => region.pools?.length) ? "Pools" : "Spot"}, a pod-hour</thead>
    <tbody>${regions.map(row)}</tbody></table>`);
  const button = (notice_s, label) => html`<button class="danger" data-preempt="${chosen?.name}"
    data-notice="${notice_s}" ${!chosen && "disabled"}>${label}</button>`;
  draw("pod-actions", html`
    <p><b>${chosen?.name}</b> <span class="dim">${chosen ? describe(chosen) : `Pick a pod to look at it${is_emulated ? ", or to preempt it" : ". To take one out, use lanternfall drain"}.`}</span></p>
    ${button(0, "Preempt now")}${button(NOTICE_S, `Preempt in ${NOTICE_S} s`)}`);
}

function describe(pod) {
  const load = [`${percent(pod.busy_fraction)} busy`, count(pod.streams, "stream"), `${whole(pod.waiting)} waiting for prefill`,
    `${percent(pod.memory_fraction)} of GPU memory held`, ...(pod.host_fraction == null ? [] : [`host memory ${percent(pod.host_fraction)} full`])];
  const measured = isServing(pod) || pod.state === "leaving";
  return [...(pod.model ? [pod.model] : []), pod.role === "decode" ? "may decode" : "prefill only", pod.name.match(/-pod-(.+)-\d+$/)?.[1] ?? (pod.on_demand ? "on demand" : "spot"), pod.state, ...(measured ? load : []), ...(pod.fault ? [pod.fault] : [])].join(" · ");
}

export function drawController({ controller }) {
  draw("leader", controller?.leader && `as ${controller.leader} saw it at its last decision`);
  if (!controller?.leader) {
    draw("controller", html`<p class="empty">No controller has decided anything yet, or none answers. Serving does not need one.</p>`);
    return;
  }
  const { gauges, regions, decisions } = controller;
  const row = ([name, { traffic, rented, booting }]) => html`<tr><td>${name}
    <td>${number(traffic.load_pods)}<td>${rented.spot}<td>${rented.on_demand}<td>${rented.reserved ?? 0}<td>${sum(Object.values(booting))}
    <td>${number(gauges[`queue_pod_s/${name}`])}`;
  const decision = ({ slot, actions, doubts }) => html`<li><span class="dim">slot ${slot}</span>
    <span title="${actions.join("\n")}">${summarise(actions)}
      <span class="warn">${doubts.length > 0 && `Rejected inputs: ${doubts.join("; ")}`}</span>
      ${!actions.length && !doubts.length && "All inputs are accepted again"}</span>`;
  draw("controller", html`<div class="scrolls"><table class="stacks">
    <thead><tr><th>Region<th title="How many pods the work would keep busy">Load, pods<th>Spot<th>On demand<th>Reserved<th>Booting
      <th title="Work that the region has been too small for">Queue, pod·s</thead>
    <tbody>${Object.entries(regions).map(row)}</tbody></table>
    ${"debt" in gauges && html`<p class="dim" title="The debt grows while requests are refused or late, and buys headroom">
      Latency debt <b class="${gauges.debt > 0 && "warn"}">${number(gauges.debt)}</b> · demand forecast <b>${number(gauges.demand_pods)}</b> pods</p>`}
    </div><div><h3>Decisions</h3>
    <ol class="decisions">${decisions.length ? decisions.toReversed().map(decision) : html`<p class="dim">Nothing has needed changing.</p>`}</ol></div>`);
}

/** A large fleet orders dozens of pods at once, which only a count makes readable. */
function summarise(actions) {
  if (actions.length <= 2) return actions.join("; ");
  const counts = new Map();
  for (const action of actions) {
    const kind = action.replace(/ (\S+)-(?:pod|prefill|decode)(-\S+)?-\d+/, " # in $1$2");
    counts.set(kind, (counts.get(kind) ?? 0) + 1);
  }
  return [...counts].map(([kind, many]) => kind.replace("#", whole(many))).join("; ");
}
