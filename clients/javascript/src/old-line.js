import { setTimeout as sleep } from "node:timers/promises";

/** @import { Send } from "./registers.js" */

// Until "regrid upgrade finish" no owner keeps a line. Waiters then race, and share one ticket
// in the line that clients of release 5 keep, so that neither kind starves. See clients/SPEC.md.
const SHARED_TICKET = ".shared.";
const COURTESY_MS = 40;
const LINE_SECONDS = 86_400;

/** @param {Send} send @param {string} lease */
async function readLine(send, lease) {
  const key = /[{}]/.test(lease) ? `regrid-line=${lease}` : `regrid-line:{${lease}}`;
  const [version, line] = await send(key, ["REG.GET", key]);
  return { key, version, line: String(line ?? "") };
}

/** Pauses if anybody waits, and tells that. @param {Send} send @param {string} lease */
export async function giveWay(send, lease) {
  const { line } = await readLine(send, lease);
  if (line) await sleep(COURTESY_MS * (Math.random() + (line.startsWith(SHARED_TICKET) ? 0 : 1)));
  return line !== "";
}

/** @param {Send} send @param {string} lease @param {boolean} won */
export async function moveTicket(send, lease, won) {
  const { key, version, line } = await readLine(send, lease);
  const place = line.indexOf(SHARED_TICKET);
  if (!won && place >= 0) return;
  const next = won ? line.slice(Math.max(place, 0) + SHARED_TICKET.length) : line + SHARED_TICKET;
  await send(key, [...(next ? ["REG.SET", key, next, "EX", LINE_SECONDS] : ["REG.DEL", key]), "IFVER", version]);
}
