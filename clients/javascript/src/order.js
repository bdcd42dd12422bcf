// Keeps a batch's calls on each key in order, through retries.

/** @import { Call } from "./call.js" */

const OVERTAKEN = "TRYAGAIN a later command on the key went first, so this one did not take effect";

/** @param {Set<string>} some @param {Call} call */
const meet = (some, call) => some.size > 0 && call.keys.some((key) => some.has(key));

/** @param {Set<string>} some @param {Call} call */
const addKeys = (some, call) => call.keys.forEach((key) => some.add(key));

/**
 * Gives the open calls that need not wait for an earlier one of their key.
 *
 * A call with no known keys keeps its place against every other. Only repeatable ones in a row go together.
 *
 * A keywise write, or a call under the caller's own id, goes alone. If it were in doubt beside another, only resolving
 * could keep their order, and that would close an id for which there is no other. So does a movable one,
 * which would be overtaken while it changed its form.
 *
 * A write waits for the reads before it, which would see it if they were sent again.
 * @param {Call[]} batch
 */
export function due(batch) {
  const [busy, reading, shut] = [new Set(), new Set(), new Set()];
  /** @type {Call[]} */
  const calls = [];
  for (const call of batch) {
    call.updateKeys();
    const [{ kind }, alone] = [call, call.given || call.keywise || call.movable];
    if (call.reply) continue;
    if (call.keys.length === 0 || calls[0]?.keys.length === 0) {
      if (calls.length > 0 && (kind !== "repeatable" || calls[0].kind !== "repeatable")) break;
      calls.push(call);
    } else if (meet(shut, call) || (alone && meet(busy, call)) || (kind === "write" && meet(reading, call))) {
      addKeys(shut, call);
    } else {
      if (!call.ordered) addKeys(reading, call);
      if (alone) addKeys(shut, call);
      addKeys(busy, call);
      calls.push(call);
    }
  }
  return calls;
}

/**
 * Gives which of those to send now, and whether each is only to be resolved.
 *
 * A call in doubt may have run, or may yet run from a connection that was given up. So none of its key's
 * other calls is sent until it is resolved. The last goes first, which leaves the earlier ones their chance.
 * @param {Call[]} calls
 */
export function plan(calls) {
  if (!calls.some((call) => call.doubt)) return calls.map((call) => ({ call, resolving: false }));
  /** @type {Map<string, number>} */
  const ordered = new Map();
  for (const call of calls) if (call.ordered) for (const key of new Set(call.keys)) ordered.set(key, (ordered.get(key) ?? 0) + 1);
  const doubted = calls.filter((call) => call.doubt && (call.stopped || call.keys.some((key) => ordered.get(key) !== 1))).reverse();
  const held = new Set(doubted.flatMap((call) => call.keys));
  const free = calls.filter((call) => {
    const waits = meet(held, call) || (call.doubt && call.stopped);
    if (waits) addKeys(held, call);
    return !waits;
  });
  return [...doubted.map((call) => ({ call, resolving: true })), ...free.map((call) => ({ call, resolving: false }))];
}

/**
 * Stops a call that must be sent again from running after a later one of its key, and asks a later read again.
 * @param {Call[]} batch
 */
export function keepOrder(batch) {
  const keyed = batch.filter((call) => call.kind !== "repeatable");
  const [fixed, unsettled] = [new Set(), new Set()];
  for (const call of keyed.toReversed()) {
    if (!call.reply && call.kind === "flush" && call.doubt) call.giveUp(call.trouble);
    else if (!call.reply && meet(fixed, call)) call.stop(OVERTAKEN);
    else if (call.reply && call.ordered && (call.served || call.doubt)) addKeys(fixed, call);
  }
  let heldUp = false;
  for (const call of batch) {
    if (call.served && !call.ordered && (call.keys.length > 0 ? meet(unsettled, call) : heldUp)) call.reopen();
    if (!call.reply) addKeys(unsettled, call);
    heldUp ||= !call.reply;
  }
}
