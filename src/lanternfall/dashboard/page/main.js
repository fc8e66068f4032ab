// Polls the snapshot, keeps what the operator has picked, and turns clicks into orders.

import { get, order, setKey, takeKeyFromLink, toast } from "./api.js";
import { chat, converse, drawChat, markFault } from "./chat.js";
import { byId, count, draw, html, number, sum } from "./draw.js";
import { drawFigures } from "./figures.js";
import { drawLinks } from "./links.js";
import { drawController, drawPools, podsIn } from "./pools.js";
import { drawNoRequest, drawRequest, drawRequests } from "./requests.js";
import { drawEngines, drawModels, drawTenants } from "./tables.js";

const POLL_MS = 1000;
const KILLED_FOR_S = 5;
const MAX_NAMED_DOWN = 3;
const MIN_GOOD = 0.95;

const picked = { pod: null, link: null, request: null };
let snapshot = null;
let switchedAtMs = -Infinity; // A snapshot asked for before then must not flip the traffic switch back.
let settled = null; // The request whose record has been drawn, and can no longer change.

function redraw() {
  drawChat();
  if (!snapshot) return;
  const { regions, figures, unlocked } = snapshot;
  const pods = regions.flatMap((region) => region.pods);
  draw("fleet", `${snapshot.fleet} fleet · ${count(regions.length, "region")} · ${count(podsIn(regions), "pod")} ·
    ${count(sum(regions.map((region) => region.schedulers)), "scheduler")}`);
  drawHealth(snapshot, pods);
  document.body.classList.toggle("real-links", !snapshot.is_emulated);
  document.body.classList.toggle("real-engines", snapshot.has_real_engines);
  byId("links-card").hidden = !snapshot.links.length;
  draw("origin", regions.map(({ name }) => html`<option value="${name}">from ${name}</option>`));
  for (const fieldset of document.querySelectorAll(".keyed")) fieldset.disabled = !unlocked;
  byId("unlock").hidden = unlocked;
  byId("quiet").hidden = Boolean(snapshot.traffic || figures.offered_per_s || figures.streams || chat.id || !unlocked);
  if (performance.now() > switchedAtMs + 3 * POLL_MS) byId("traffic").checked = snapshot.traffic;
  drawFigures(snapshot);
  drawPools(snapshot, picked.pod, chat.pod);
  drawEngines(snapshot, picked.pod);
  drawModels(snapshot);
  drawTenants(snapshot);
  drawLinks(snapshot, picked.link);
  drawController(snapshot);
  // The list holds still under the pointer, or nobody could hit a row of it.
  if (!byId("requests").querySelector("tbody:hover")) drawRequests(snapshot, picked.request);
}

function drawHealth(snapshot, pods) {
  const down = [...new Set([...snapshot.down, ...pods.filter((pod) => pod.state === "silent").map((pod) => pod.name)])];
  const cut = snapshot.links.filter((link) => link.estimated_gbps === 0).length;
  const who = down.length > MAX_NAMED_DOWN ? count(snapshot.not_answering, "node") : down.join(", ");
  const failing = pods.filter((pod) => pod.state === "failing");
  const troubles = [
    down.length && `Not answering: ${who}`,
    failing.length && `Cannot serve: ${failing.length > MAX_NAMED_DOWN ? count(podsIn(snapshot.regions, "failing"), "pod") : failing.map((pod) => pod.name).join(", ")}`,
    !podsIn(snapshot.regions, "serving", "slow") && "No pod is serving",
    ...snapshot.storage_troubles,
    ...snapshot.settings_troubles.slice(0, 1),
    ...snapshot.provider_troubles,
    cut && `${count(cut, "link")} cut`,
    (snapshot.figures.good_fraction ?? 1) < MIN_GOOD && "Requests are refused, late or unfinished",
  ].filter(Boolean);
  draw("health", html`<span class="pill ${troubles.length ? "bad" : "good"}" title="${[...down, ...failing.map((pod) => `${pod.name}: ${pod.fault}`)].join("\n")}">
    ● ${troubles.join(" · ") || "Healthy"}</span>
    ${snapshot.needs_restart.length > 0 && html`<span class="pill warn" title="${snapshot.needs_restart.join("\n")}">
      ${count(snapshot.needs_restart.length, "node")} to restart for the published fleet</span>`}`);
}

async function refreshSnapshot() {
  try {
    snapshot = await get("picture");
  } catch (error) {
    document.body.classList.add("stale");
    draw("health", html`<span class="pill ${error.status === 503 ? "warn" : "bad"}">● ${error.status ? error.message : "No answer from the dashboard's process"}</span>`);
    if (error.status === 401) byId("unlock").hidden = false;
    return;
  }
  document.body.classList.remove("stale");
  redraw();
}

async function refreshRequests() {
  const wanted = new Set([picked.request !== settled && picked.request, chat.stop && chat.id].filter(Boolean));
  for (const id of wanted) {
    try {
      const record = await get(`requests/${encodeURIComponent(id)}`);
      if (id === chat.id && chat.stop) chat.pod = record.decode_pod;
      if (id !== picked.request) continue;
      drawRequest(record);
      if (record.final) settled = id;
    } catch (error) {
      if (id !== picked.request || error.status !== 400) continue; // It is asked for again.
      drawNoRequest("No accepted request has that id.");
      settled = id;
    }
  }
  drawChat();
}

function pickRequest(id) {
  picked.request = byId("request-id").value = id;
  settled = null;
  drawNoRequest("Looking it up…");
  refreshRequests();
}

async function breakSomething(path, body, words) {
  if (await order(path, body, words)) markFault(words);
}

// By the `data-` attribute of what was clicked.
const CLICKS = {
  pod: ({ pod }) => (picked.pod = pod),
  link: ({ link }) => (picked.link = link),
  request({ request }) {
    pickRequest(request);
    byId("request-card").scrollIntoView({ block: "nearest", behavior: "smooth" });
  },
  preempt: ({ preempt, notice }) =>
    breakSomething("preempt", { pod: preempt, notice_s: +notice }, `${preempt} ${+notice ? "given notice" : "preempted"}`),
  kill: ({ kill }) =>
    breakSomething("event", { event: "kill", role: "scheduler", region: kill, fraction: 1, for_s: KILLED_FOR_S },
      `${kill}'s schedulers killed`),
  gbps: ({ from, to, gbps }) =>
    breakSomething("event", { event: "link", from, to, gbps: +gbps }, `${from} → ${to} set to ${number(+gbps)} Gb/s`),
};

document.addEventListener("click", ({ target }) => {
  for (const [name, act] of Object.entries(CLICKS)) {
    const element = target.closest(`[data-${name}]`);
    if (element && !element.matches(":disabled")) act(element.dataset);
  }
  if (target.id !== "traffic") redraw();
});

byId("traffic").addEventListener("change", ({ target: { checked } }) => {
  switchedAtMs = performance.now();
  order("traffic", checked, checked ? "Background traffic is on, for 15 minutes" : "Background traffic is off");
});

const SUBMITS = {
  chat: () => (chat.stop ? chat.stop() : converse((id) => (id ? pickRequest(id) : redraw()))),
  find: () => byId("request-id").value.trim() && pickRequest(byId("request-id").value.trim()),
  async unlock() {
    setKey(byId("key").value);
    byId("key").value = "";
    await refreshSnapshot();
    if (!snapshot?.unlocked) toast("That is not this cluster's operator key.", "bad");
  },
};

document.addEventListener("submit", (event) => {
  event.preventDefault();
  SUBMITS[event.target.id]();
});

async function keepDoing(refresh) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
}

takeKeyFromLink();
addEventListener("hashchange", takeKeyFromLink);
drawNoRequest("Send a chat message or pick a recent request, to see its timeline and the plans that lost.");
drawChat();
keepDoing(refreshSnapshot);
keepDoing(refreshRequests);
