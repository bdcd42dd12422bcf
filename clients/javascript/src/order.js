// Keeps a batch's calls on each key in order, through retries.

/** @import { Call } from "./call.js" */

const OVERTAKEN = "TRYAGAIN a later command on the key went first, so this one did not take effect";

/** The most that a register is asked to keep of a read. */
const SMALL_REPLY = 1 << 10;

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
 * A write waits for the reads before it, which would see it if they were sent again. A read that is known to be small
 * takes an id instead, which makes the register keep its reply.
 * @param {Call[]} batch
 */
export function due(batch) {
  const [small, busy, reading, shut] = [new Map(), new Set(), new Set(), new Set()];
  /** @type {Call[]} */
  const calls = [];
  for (const call of batch) {
    call.updateKeys();
    const [{ key, kind }, alone] = [call, call.given || call.keywise || call.movable];
    if (call.reply) {
      small.set(`${call.name} ${key}`, call.served && call.reply.length <= SMALL_REPLY);
    } else if (call.keys.length === 0 || calls[0]?.keys.length === 0) {
      if (calls.length > 0 && (kind !== "repeatable" || calls[0].kind !== "repeatable")) break;
      calls.push(call);
    } else if (meet(shut, call) || (alone && meet(busy, call)) || (kind === "write" && meet(reading, call))) {
      addKeys(shut, call);
    } else {
      if (call.spareLane !== undefined && !call.ordered && !reading.has(key) && small.get(`${call.name} ${key}`)) call.identify(call.spareLane);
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
 * Asks a read again if an earlier call of its key is open, and stops a call that must be sent again from running after a later one.
 *
 * A read that has lost its id has no saved reply, so even a later write that is still in doubt stops it.
 * @param {Call[]} batch
 */
export function keepOrder(batch) {
  const [fixed, doubted, unsettled] = [new Set(), new Set(), new Set()];
  let heldUp = false;
  for (const call of batch) {
    if (call.served && !call.ordered && (call.keys.length > 0 ? meet(unsettled, call) : heldUp)) call.reopen();
    if (!call.reply) addKeys(unsettled, call);
    heldUp ||= !call.reply;
  }
  for (const call of batch.filter(({ kind }) => kind !== "repeatable").reverse()) {
    if (!call.reply && call.kind === "flush" && call.doubt) call.giveUp(call.trouble);
    else if (!call.reply && (meet(fixed, call) || (!call.ordered && meet(doubted, call)))) call.stop(OVERTAKEN);
    else if (call.reply && call.ordered && (call.served || call.doubt)) addKeys(fixed, call);
    if (call.doubt && call.kind === "write") addKeys(doubted, call);
  }
}
