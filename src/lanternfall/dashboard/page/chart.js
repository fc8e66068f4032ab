// A chart of some series over time, from zero up, with its scale on the left and the time of day below.

import { html, timeOfDay } from "./draw.js";

const MIN_SPAN_S = 30;
const ROUND_TOPS = [1, 2, 3, 4, 6, 8, 10];

function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * (ROUND_TOPS.find((top) => top * unit >= value) ?? 10);
}

/** Each line is a series' name, a colour, and either "filled" or "dashed". `ticks` counts the steps on each axis. */
export function chart({ at_s, series }, lines, format, ticks = { x: 1, y: 1 }) {
  const end = at_s.at(-1);
  const span = Math.max(end - at_s[0], MIN_SPAN_S);
  const highest = Math.max(0, ...lines.flatMap(([name]) => series[name]));
  const top = highest > 0 ? roundUp(highest) : 1;
  const x = (index) => (100 - (100 * (end - at_s[index])) / span).toFixed(2);
  const line = ([name, colour, kind]) => {
    const unbroken = [[]];
    series[name].forEach((value, index) => (value == null ? unbroken.push([]) : unbroken.at(-1).push(index)));
    const runs = unbroken.filter((run) => run.length);
    const along = (run) => `M${run.map((index) => `${x(index)},${(100 - (100 * series[name][index]) / top).toFixed(1)}`).join(" ")}h0`;
    return html`<g style="color:var(${colour})" data-series="${name}">
      ${kind === "filled" && html`<path class="area" d="${runs.map((run) => `${along(run)}V100H${x(run[0])}Z`)}"/>`}
      <path class="${kind}" d="${runs.map(along)}"/></g>`;
  };
  const steps = (many) => Array.from({ length: many + 1 }, (_, step) => step / many);
  const level = (share) => (share === 1 ? 0 : highest > 0 && format(top * (1 - share)));
  const time = (share) => timeOfDay(end - span * (1 - share)).slice(0, span > 600 ? 5 : 8);
  return html`<div class="chart">
    <div class="levels">${steps(ticks.y).map((share) => html`<span>${level(share)}</span>`)}</div>
    <svg viewBox="0 0 100 100" preserveAspectRatio="none" aria-hidden="true">
      <path class="grid" d="${steps(ticks.y).map((share) => `M0,${100 * share}H100`)}"/>${lines.map(line)}</svg>
    <div class="times">${steps(ticks.x).map((share) => html`<span>${time(share)}</span>`)}</div></div>`;
}
