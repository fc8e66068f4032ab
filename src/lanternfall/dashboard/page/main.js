// Polls the snapshot, keeps what the operator has picked, and turns clicks into orders.

import { get, hasKey, order, setKey, takeKeyFromLink, toast } from "./api.js";
import { chat, drawChat, markFault, send } from "./chat.js";
import { byId, count, draw, html, number, sum, timeOfDay, whole } from "./draw.js";
import { drawFigures } from "./figures.js";
import { drawChanges, drawHealth } from "./health.js";
import { drawLinks } from "./links.js";
import { drawController, drawPools, podsIn } from "./pools.js";
import { drawNoRequest, drawRequest, drawRequests } from "./requests.js";
import { drawEngines, drawModels } from "./tables.js";
import { drawTenants } from "./tenants.js";

const POLL_MS = 1000;
const KILLED_FOR_S = 5;
const STALE_S = 15;
const KEPT_CHATS = 10;

const picked = { pod: null, link: "", request: null, tenantPage: 0 };
// This tab's own, which the sample of recent requests may miss.
let chats = JSON.parse(sessionStorage.getItem("chats")) ?? [];
const ordering = new Set(); // The orders that have not been answered yet.
let snapshot = null;
let isPointingAtRequests = false;
let switchedAtMs = -Infinity; // A snapshot asked for before then must not flip the traffic switch back.
let settled = null; // The request whose record has been drawn, and can no longer change.

function redraw() {
  drawChat();
  if (!snapshot || document.body.classList.contains("stale")) return;
  const { regions, figures, unlocked } = snapshot;
  draw("fleet", `${snapshot.fleet} fleet · ${count(regions.length, "region")} · ${count(podsIn(regions), "pod")} ·
    ${count(sum(regions.map((region) => region.schedulers)), "scheduler")}`);
  drawHealth(snapshot);
  drawChanges(snapshot);
  draw("chats", chats.length > 0 && html`Your chats: ${chats.map(({ id, at_s }) =>
    html`<button type="button" data-request="${id}">${timeOfDay(at_s)}</button>`)}`);
  document.body.classList.toggle("real-links", !snapshot.is_emulated);
  document.body.classList.toggle("real-engines", snapshot.has_real_engines);
  byId("links-card").hidden = !snapshot.links.length;
  draw("origin", regions.map(({ name }) => html`<option value="${name}">from ${name}</option>`));
  for (const fieldset of document.querySelectorAll(".keyed")) fieldset.disabled = !unlocked;
  offerUnlock(!unlocked);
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
  if (!isPointingAtRequests) drawRequests(snapshot, picked.request);
}

function offerUnlock(isLocked) {
  byId("unlock").hidden = !isLocked;
  byId("wrong-key").hidden = !hasKey();
  if (isLocked && picked.request) {
    picked.request = settled = null;
    drawNoRequest("A request's record is shown only with the key.");
  }
}

function markStale(why, tone = "bad") {
  document.body.classList.add("stale");
  draw("health", html`<span class="pill ${tone}">● ${why}</span>`);
}

const query = () => String(new URLSearchParams({
  requests: byId("request-filter").value.trim(),
  tenants: byId("tenant-filter").value.trim(),
  tenant_order: byId("tenant-order").value,
  tenant_page: picked.tenantPage,
  link: picked.link,
  span: byId("span").value,
}));

/** Returns the error, if there was no snapshot to be had. */
async function refreshSnapshot() {
  try {
    const asked = query();
    const answer = await get(`picture?${asked}`);
    if (asked !== query()) return; // A newer call is on its way.
    snapshot = answer;
  } catch (error) {
    markStale(error.status ? error.message : "No answer from the dashboard's process", error.status === 503 ? "warn" : "bad");
    if (error.status === 401) offerUnlock(true);
    return error;
  }
  document.body.classList.remove("stale");
  redraw();
  if (snapshot.age_s > STALE_S) markStale(`The cluster was last seen ${whole(snapshot.age_s)} s ago`);
}

async function refreshRequests() {
  const wanted = new Set([picked.request !== settled && picked.request, chat.stop && chat.id].filter(Boolean));
  for (const id of wanted) {
    try {
      const record = await get(`requests/${encodeURIComponent(id)}`);
      if (id === chat.id && chat.stop) {
        const scheduler = record.timeline.findLast((step) => step.event === "accepted" || step.event === "resumed")?.scheduler;
        Object.assign(chat, { pod: record.decode_pod, region: scheduler?.replace(/-scheduler-.*/, "") });
      }
      if (id !== picked.request) continue;
      drawRequest(record);
      if (record.final) settled = id;
    } catch (error) {
      if (id !== picked.request) continue;
      if (error.status === 400) settled = id;
      drawNoRequest(error.status === 400 ? `Not found: ${error.message}.` : "No scheduler can look it up just now. Trying again…");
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
  if (ordering.has(words)) return;
  ordering.add(words);
  if (await order(path, body, words)) markFault(words);
  ordering.delete(words);
}

// By the `data-` attribute of what was clicked.
const CLICKS = {
  pod: ({ pod }) => (picked.pod = pod),
  link({ link }) {
    picked.link = link;
    refreshSnapshot();
  },
  turn({ turn }) {
    picked.tenantPage = +turn;
    byId("tenants").scrollTop = 0;
    refreshSnapshot();
  },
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

document.addEventListener("click", ({ target, detail }) => {
  if (detail > 1 && target.closest(".danger")) return; // A double click is one order.
  for (const [name, act] of Object.entries(CLICKS)) {
    const element = target.closest(`[data-${name}]`);
    if (element && !element.matches(":disabled")) act(element.dataset);
  }
  if (target.id !== "traffic") redraw();
});

byId("traffic").addEventListener("change", async ({ target, target: { checked } }) => {
  switchedAtMs = performance.now();
  const done = checked ? "Background traffic is on, for 15 minutes" : "Background traffic is off";
  if (!(await order("traffic", checked, done))) target.checked = !checked;
});

for (const id of ["tenant-filter", "tenant-order"]) byId(id).addEventListener("input", () => CLICKS.turn({ turn: 0 }));
for (const id of ["request-filter", "span"]) byId(id).addEventListener("input", refreshSnapshot);
byId("stop").addEventListener("click", () => chat.stop?.());
byId("requests").addEventListener("pointerenter", () => (isPointingAtRequests = true));
byId("requests").addEventListener("pointerleave", () => (isPointingAtRequests = false));

function noteChat(id) {
  if (!id) return redraw();
  chats = [...chats, { id, at_s: Date.now() / 1000 }].slice(-KEPT_CHATS);
  sessionStorage.setItem("chats", JSON.stringify(chats));
  pickRequest(id);
}

const SUBMITS = {
  chat: () => send(noteChat),
  find: () => byId("request-id").value.trim() && pickRequest(byId("request-id").value.trim()),
  async unlock() {
    setKey(byId("key").value);
    byId("key").value = "";
    const error = await refreshSnapshot();
    if (error && error.status !== 401) toast("The key cannot be checked just now. It will be tried again.", "warn");
    else if (error || !snapshot.unlocked) toast("That is not this cluster's operator key.", "bad");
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
