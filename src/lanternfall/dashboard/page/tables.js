// Tables that put the few rows worth reading first: engines by their health, and models by their traffic.

import { byId, count, draw, html, number, percent, whole } from "./draw.js";
import { podsIn } from "./pools.js";

const LISTED_ENGINES = 6;
const STATE_TONES = { failing: "bad", silent: "bad", unknown: "dim", slow: "warn", leaving: "warn", booting: "dim", serving: "good" }; // Worst first.
const UNMEASURED = { silent: "No scheduler hears from it", unknown: "No scheduler answers" };

export function drawEngines({ regions, models, has_real_engines }, picked) {
  const states = Object.keys(STATE_TONES);
  const pods = regions.flatMap((region) => region.pods).sort((one, other) =>
    states.indexOf(one.state) - states.indexOf(other.state) || Math.round(10 * other.memory_fraction) - Math.round(10 * one.memory_fraction));
  const inState = (state) => podsIn(regions, state);
  draw("engine-counts", html`<span>${count(podsIn(regions), has_real_engines ? "vLLM engine" : "simulated engine")}</span>
    ${states.filter(inState).map((state) => html`<span class="${STATE_TONES[state]}">${whole(inState(state))} ${state}</span>`)}`);
  const row = (pod) => html`<tr data-pod="${pod.name}" class="${pod.name === picked && "picked"}"><td>${pod.name}
    ${models.length > 1 && html`<td class="left wraps">${pod.model ?? "–"}`}
    <td class="left ${STATE_TONES[pod.state]}">${pod.state}${pod.slowdown == null
      ? html`<td colspan="4" class="left fault">${pod.fault || UNMEASURED[pod.state]}`
      : html`<td>${pod.slowdown.toFixed(2)}×<td>${whole(pod.streams)}<td>${whole(pod.waiting)}<td>${percent(pod.memory_fraction)}`}`;
  draw("engines", html`<table class="stacks"><thead><tr><th>Pod${models.length > 1 && html`<th class="left">Model`}
    <th class="left">State<th title="Measured time over its profile's">Slowdown
    <th>Streams<th title="For prefill">Waiting<th title="GPU memory that requests hold">KV cache</thead>
    <tbody>${pods.slice(0, LISTED_ENGINES).map(row)}</tbody></table>
    ${pods.length > LISTED_ENGINES && html`<small>The least healthy ${LISTED_ENGINES}. Pick any other pod above.</small>`}`);
}

export function drawModels({ models }) {
  byId("models-card").hidden = models.length < 2;
  const row = (model) => html`<tr><td class="wraps">${model.name}<td class="${!model.pods && model.offered_per_s > 0 && "bad"}">${whole(model.pods)}
    <td>${whole(model.streams)}<td>${number(model.offered_per_s)}
    <td class="${model.refused_per_s > 0 && "bad"}">${number(model.refused_per_s)}
    <td>${percent(model.good_fraction)}<td>${percent(model.hit_ratio)}`;
  draw("models", html`<table class="stacks"><thead><tr><th>Model<th>Pods<th>Streams<th>Offered<th>Refused<th>Good<th>Cache hits</thead>
    <tbody>${models.map(row)}</tbody></table>`);
}
