// Calls to the dashboard's process. The key lives in this tab alone, and leaves it only in a header.

import { byId } from "./draw.js";

const TIMEOUT_MS = 10_000;
const TOAST_MS = 4000;
let toastTimer;

/** Takes a key, or a whole link that ends in one. */
export const setKey = (key) => sessionStorage.setItem("key", key.split("#key=").at(-1).replace(/[^\w-]/g, ""));

export const hasKey = () => Boolean(sessionStorage.getItem("key"));

export function takeKeyFromLink() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (!key) return;
  setKey(key);
  history.replaceState(null, "", location.pathname);
}

export async function call(path, body, signal = AbortSignal.timeout(TIMEOUT_MS)) {
  const response = await fetch(`api/${path}`, {
    method: body === undefined ? "GET" : "POST",
    headers: { Authorization: `Bearer ${sessionStorage.getItem("key")}` },
    body: JSON.stringify(body),
    signal,
  });
  if (response.ok) return response;
  const { error } = await response.json().catch(() => ({ error: response.statusText }));
  throw Object.assign(new Error(error), { status: response.status });
}

export const get = async (path) => (await call(path)).json();

/** Says what came of it, and returns whether it was done. */
export async function order(path, body, done) {
  try {
    await call(path, body);
    toast(done, "warn");
    return true;
  } catch (error) {
    toast(`Not done: ${error.message}.`, "bad");
    return false;
  }
}

export function toast(text, tone) {
  Object.assign(byId("toast"), { textContent: text, className: tone, hidden: false });
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => (byId("toast").hidden = true), TOAST_MS);
}
