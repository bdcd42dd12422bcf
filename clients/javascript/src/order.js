// Keeps a batch's calls on each key in order, through retries.
"use strict";

const { ARGUMENTS_MARK, tagOf } = require("./catalog.js");
const { codeOf, isOrdinary, withholds } = require("./errors.js");
const { errorOf } = require("./resp.js");

/** @import { Call } from "./call.js" */

const OVERTAKEN = "TRYAGAIN a later command on the key went first, so this one did not take effect";
const UNREAD = "TRYAGAIN an earlier command that reads the key failed, so this command did not take effect";

/** A read is small up to this. A round trip's reads may together exceed that by what its batch has yet to write, which costs as much to store. */
const SMALL_REPLY = 1 << 10;

/** @param {Set<string>} some @param {Call} call */
const meet = (some, call) => some.size > 0 && call.keys.some((key) => some.has(key));

/** @param {Set<string>} some @param {Call} call */
const addKeys = (some, call) => call.keys.forEach((key) => some.add(key));

class Likeness {
  /** For each key, the telling that some calls on it share, or else null. @type {Map<string, string | null>} */
  #shared = new Map();

  /** @param {Call} call @param {string} key */
  #unlike(call, key) {
    const shared = this.#shared.get(key);
    if (shared === undefined || shared === call.telling) return false;
    return shared === null || !call.telling.startsWith(shared + ARGUMENTS_MARK);
  }

  /** @param {Call} call */
  add(call, keys = call.keys) {
    // After NOSCRIPT the script's other calls must get that too, for their library to load it.
    const own = call.reply && codeOf(errorOf(call.reply)) === "NOSCRIPT" ? call.telling.split(ARGUMENTS_MARK, 1)[0] : call.telling;
    for (const key of keys) {
      const alike = call.kind === "write" && call.keys.length > 0 && (!this.#shared.has(key) || this.#shared.get(key) === own);
      this.#shared.set(key, alike ? own : null);
    }
  }

  /** Tells whether a call is a write that is unlike one of those calls on its keys. @param {Call} call */
  differs(call, keys = call.keys) {
    return this.#shared.size > 0 && call.kind === "write" && keys.some((key) => this.#unlike(call, key));
  }
}

/** Has what one pipeline has failed to tell, which the rest of that pipeline must not destroy. It takes calls in their order. */
class Unread {
  #pipeline = -1;
  /** By the failed calls' keys, by their hash tags, and by the tags of those that may roam. */
  #keys = new Likeness();
  #tags = new Likeness();
  #roamed = new Likeness();

  /** Adds a call that has been given up or refused, if it was to tell what its keys hold. @param {Call} call */
  note(call) {
    const keys = call.reply && (call.served ? withholds : errorOf)(call.reply) ? call.told : [];
    if (keys.length === 0) return;
    if (call.pipeline !== this.#pipeline) [this.#keys, this.#tags, this.#roamed] = [new Likeness(), new Likeness(), new Likeness()];
    this.#pipeline = call.pipeline;
    const tags = keys.map(tagOf);
    this.#keys.add(call, keys);
    this.#tags.add(call, tags);
    if (call.mayRoam) this.#roamed.add(call, tags);
  }

  /** @param {Call} call */
  stops(call) {
    if (call.reply || call.pipeline !== this.#pipeline) return false;
    return call.kind === "flush" || this.#keys.differs(call) || (call.mayRoam ? this.#tags : this.#roamed).differs(call, call.keys.map(tagOf));
  }
}

/** @param {Call[]} batch */
function markExposed(batch) {
  let later = new Likeness();
  let pipeline = -1;
  for (const call of [...batch].reverse()) {
    call.updateKeys();
    if (call.kind !== "write" || call.reply) continue;
    if (call.pipeline !== pipeline) later = new Likeness();
    pipeline = call.pipeline;
    call.exposed = call.telling !== "" && later.differs(call);
    later.add(call);
  }
}

/**
 * A call can join only the chains whose receipts are at its first key, which has its id.
 * @param {Call} call @param {Map<string, Call>} chains
 */
const outsideChains = (call, chains) => call.keys.some((key) => (chains.get(key) ?? call).key !== call.key);

/** @param {Call} call */
const keepsItsPlace = (call) => call.keys.length === 0 || call.roams;

/**
 * Gives the open calls that need not wait for an earlier one of their key.
 *
 * A call with no known keys, or one that roams, keeps its place against every other. Only repeatable ones in a row go together.
 *
 * A keywise write, or a call under the caller's own id, goes alone. If it were in doubt beside another, only resolving
 * could keep their order, and that would close an id for which there is no other. So does a movable one,
 * which would be overtaken while it changed its form.
 *
 * A write waits for the reads before it, which would see it if they were sent again. With chaining, a read that is known
 * to be small takes an id instead, which makes the register keep its reply. The calls behind it then have chained ids,
 * so that the register runs none of them unless it has that reply.
 *
 * An exposed write starts a chain too. Without chaining, the writes that are unlike it wait. Chaining ends after so many links.
 *
 * A call in doubt that must wait, as when it was chained and chaining has ended, is due to be resolved. It may have run, and no earlier one may pass it.
 * @param {Call[]} batch @param {number} links
 */
function due(batch, links) {
  markExposed(batch);
  const unchained = new Likeness();
  /** The last link of each key's chain. @type {Map<string, Call>} */
  const chains = new Map();
  /** By how much the last reply to each command on each key exceeded SMALL_REPLY. @type {Map<string, number>} */
  const excesses = new Map();
  let credit = batch.reduce((sum, call) => sum + (call.kind === "write" && !call.reply ? call.size : 0), 0);
  const [busy, reading, shut] = [new Set(), new Set(), new Set()];
  /** @type {Call[]} */
  const calls = [];
  for (const call of batch) {
    const outside = outsideChains(call, chains);
    const wouldPass = unchained.differs(call) || (outside && call.kind === "write");
    const [{ key, kind }, alone] = [call, call.given || call.keywise || call.movable];
    if (call.reply) {
      excesses.set(`${call.name} ${key}`, call.served ? Math.max(call.reply.length - SMALL_REPLY, 0) : Infinity);
    } else if (keepsItsPlace(call) || (calls.length > 0 && keepsItsPlace(calls[0]))) {
      if (calls.length > 0 && (kind !== "repeatable" || calls[0].kind !== "repeatable")) break;
      call.follows = undefined; // It may have joined a chain before it was known to roam.
      calls.push(call);
    } else if (meet(shut, call) || (alone && meet(busy, call)) || wouldPass) {
      addKeys(shut, call);
      if (call.doubt && !call.given && !call.keywise) calls.push(Object.assign(call, { stranded: true, follows: undefined }));
    } else {
      call.stranded = false;
      const chaining = links > 0;
      const excess = excesses.get(`${call.name} ${key}`) ?? Infinity;
      call.saveReply(chaining && !reading.has(key) && !outside && excess <= credit);
      if (call.savesRead) credit = Math.max(credit - excess, 0);
      call.follows = call.ordered ? chains.get(key) : undefined;
      let link = call.follows; // it falls with that one, so its other keys must not go on without it
      if (call.savesRead || (call.exposed && chaining)) [link, links] = [call, links - 1];
      else if (call.exposed || !call.ordered) unchained.add(call);
      if (link) for (const each of call.keys) chains.set(each, link);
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
function plan(calls) {
  if (!calls.some((call) => call.doubt)) return calls.map((call) => ({ call, resolving: false }));
  /** @type {Map<string, number>} */
  const ordered = new Map();
  for (const call of calls) if (call.ordered) for (const key of new Set(call.keys)) ordered.set(key, (ordered.get(key) ?? 0) + 1);
  const doubted = calls.filter((call) => call.doubt && (call.stopped || call.stranded || call.keys.some((key) => ordered.get(key) !== 1))).reverse();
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
 * Stops the writes that could destroy what a call of their pipeline was to tell, if that has been given up.
 * @param {Call[]} batch
 */
function keepOrder(batch) {
  const [fixed, unread, unsettled] = [new Set(), new Unread(), new Set()];
  let heldUp = false;
  for (const call of batch) {
    if (call.served && !call.ordered && (call.keys.length > 0 ? meet(unsettled, call) : heldUp)) call.reopen();
    if (!call.reply) addKeys(unsettled, call);
    heldUp ||= !call.reply;
  }
  for (const call of batch.filter(({ kind }) => kind !== "repeatable").reverse()) {
    if (!call.reply && call.kind === "flush" && call.doubt) call.giveUp(call.trouble);
    else if (!call.reply && meet(fixed, call)) call.stop(OVERTAKEN);
    else if (call.reply && call.ordered && (call.served || call.doubt)) addKeys(fixed, call);
  }
  for (const call of batch) {
    if (unread.stops(call)) call.stop(UNREAD);
    unread.note(call);
  }
}

/** Finds the keys whose owner has marked a script's own error, and so can tell that from a refusal. Tells whether any is new. @param {Call[]} batch */
function markLenient(batch) {
  const keys = new Set();
  let news = false;
  for (const call of batch) {
    if (call.reply && isOrdinary(call.reply) && call.scripts.length > 0 && call.kind === "write") keys.add(call.key);
    if (keys.has(call.key) && !call.lenient) call.lenient = news = true;
  }
  return news;
}

exports.markLenient = markLenient;
exports.UNREAD = UNREAD;
exports.Unread = Unread;
exports.due = due;
exports.plan = plan;
exports.keepOrder = keepOrder;
