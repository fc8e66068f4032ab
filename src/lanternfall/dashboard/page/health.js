// The header's verdict on the cluster, and the list of what has changed.

import { count, draw, html, timeOfDay, whole } from "./draw.js";
import { podsIn } from "./pools.js";

const MAX_NAMED_DOWN = 3;
const MIN_GOOD = 0.95;
const MIN_SERVING = 0.9;
const TONES = { "not answering": "bad", failing: "bad", serving: "good", answering: "good", booting: "dim", cut: "bad", carrying: "good", began: "bad", ended: "good" };

export function drawHealth(snapshot) {
  const { regions, waiting_stores, needs_restart } = snapshot;
  const pods = regions.flatMap((region) => region.pods);
  const down = [...new Set([...snapshot.down, ...pods.filter((pod) => pod.state === "silent").map((pod) => pod.name)])];
  const [cut, unanswered] = ["cut", "unanswered"].map((health) => snapshot.links.filter((link) => link.health === health).length);
  const who = down.length > MAX_NAMED_DOWN ? count(snapshot.not_answering, "node") : down.join(", ");
  const failing = pods.filter((pod) => pod.state === "failing");
  const serving = podsIn(regions, "serving", "slow");
  const unknown = podsIn(regions, "unknown");
  const isWait = (trouble) => waiting_stores.includes(trouble.split(" ")[0]);
  const troubles = [
    down.length && `Not answering: ${who}`,
    failing.length && `Cannot serve: ${failing.length > MAX_NAMED_DOWN ? count(podsIn(regions, "failing"), "pod") : failing.map((pod) => pod.name).join(", ")}`,
    !serving && !unknown && "No pod is serving",
    waiting_stores.length && `Not in the store yet: ${waiting_stores.join(", ")}`,
    ...snapshot.storage_troubles.filter((trouble) => !isWait(trouble)),
    ...snapshot.settings_troubles.slice(0, 1),
    ...snapshot.provider_troubles,
    cut && `${count(cut, "link")} cut`,
    (snapshot.figures.good_fraction ?? 1) < MIN_GOOD && "Requests are refused, late or failing",
  ].filter(Boolean);
  const details = [...down, ...failing.map((pod) => `${pod.name}: ${pod.fault}`), ...snapshot.storage_troubles.filter(isWait)];
  const isShort = serving > 0 && serving + unknown < MIN_SERVING * podsIn(regions);
  draw("health", html`${troubles.length
    ? html`<span class="pill bad" title="${details.join("\n")}">● ${troubles.join(" · ")}</span>`
    : !isShort && !unanswered && html`<span class="pill good">● Healthy</span>`}
    ${isShort && html`<span class="pill warn">● ${whole(serving)} of ${count(podsIn(regions), "pod")} serving</span>`}
    ${unanswered > 0 && html`<span class="pill warn" title="Plans avoid such a link. It may be down, or a gate at either end may be short of CPU">
      ● Probes unanswered on ${count(unanswered, "link")}</span>`}
    ${needs_restart.length > 0 && html`<span class="pill warn" title="${needs_restart.join("\n")}">
      ${count(needs_restart.length, "node")} to restart for the published fleet</span>`}`);
}

export function drawChanges({ changes }) {
  const row = ({ at_s, nodes, became }) => html`<tr><td>${timeOfDay(at_s)}<td class="left ${TONES[became] ?? "warn"}">${became}
    <td class="left fault">${nodes}`;
  draw("changes", changes.length ? html`<table><tbody>${changes.map(row)}</tbody></table>`
    : html`<p class="empty">Nothing has changed since the dashboard started.</p>`);
}
