// The chat box. The dashboard's process is the client: it resumes the stream if it must, and checks the reply.

import { call } from "./api.js";
import { byId, count, draw, duration, html } from "./draw.js";

const REPLY_TOKENS = 800; // About twenty seconds: time enough to break something.

export const chat = { stop: null, id: null, pod: null, region: null };

let lastReply = Promise.resolve();

/** Sends the message, after stopping any reply that is under way. */
export function send(onChange) {
  chat.stop?.();
  lastReply = lastReply.then(() => converse(onChange));
}

async function converse(onChange) {
  const stopper = new AbortController();
  const messages = [{ role: "user", content: byId("message").value }];
  Object.assign(chat, { stop: () => stopper.abort(), id: null, pod: null, region: null });
  byId("reply").replaceChildren();
  say("dim", "Waiting for admission…");
  onChange();
  try {
    const ask = { messages, region: byId("origin").value, max_tokens: REPLY_TOKENS, ignore_eos: true };
    for await (const part of partsOf(await call("chat", ask, stopper.signal))) {
      if (part.type === "text") write(part.text);
      else if (part.type === "ended") conclude(part);
      else if (part.type === "failed") say("bad", part.error);
      else {
        chat.id = part.id;
        say("dim", "Streaming.");
        onChange(part.id);
      }
    }
  } catch (error) {
    stopper.signal.aborted ? say("dim", "Stopped.") : say("bad", `The dashboard lost the reply: ${error.message}.`);
  }
  Object.assign(chat, { stop: null, pod: null });
  onChange();
}

/** Shows where in the reply a fault fell. */
export function markFault(text) {
  if (chat.stop) write(" ", Object.assign(document.createElement("mark"), { textContent: text }));
}

export function drawChat() {
  byId("stop").disabled = !chat.stop;
  draw("chat-actions", html`
    <button class="danger" data-preempt="${chat.pod}" data-notice="0" ${!chat.pod && "disabled"}>Preempt its pod</button>
    <button class="danger" data-kill="${chat.region}" ${!(chat.pod && chat.region) && "disabled"}>Kill its region's schedulers</button>`);
}

function write(...content) {
  const reply = byId("reply");
  const following = reply.scrollHeight - reply.scrollTop - reply.clientHeight < 30;
  reply.append(...content);
  if (following) reply.scrollTop = reply.scrollHeight;
}

const say = (tone, text) => draw("chat-result", html`<span class="${tone}">${text}</span>`);

function conclude({ tokens, exact, longest_gap_s }) {
  const facts = `${count(tokens, "token")}, longest pause ${duration(longest_gap_s)}.`;
  if (exact === null) say("dim", `${facts} It was not checked against a reference.`);
  else if (exact) say("good", `✓ Exact: ${facts}`);
  else say("bad", `Not the simulated engine's reference reply: ${facts}`);
}

async function* partsOf(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    const lines = (rest + read.value).split("\n");
    rest = lines.pop();
    yield* lines.map((line) => JSON.parse(line));
  }
}
