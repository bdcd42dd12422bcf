// Learns from COMMAND where each command has its keys, and whether it writes.
"use strict";

const { digestOf, nameOf } = require("./commands.js");
const { decode } = require("./resp.js");

/** @import { Command } from "./resp.js" */
/**
 * A keywise write may run for some of its keys and not for others, as DEL does across slots. A flush can carry no id, and so is sent only once.
 * @typedef {"repeatable" | "read" | "write" | "keywise" | "flush"} Kind
 */
/**
 * The positions of some keys. last counts from the end if it is negative. If counter is set, the word there gives their number.
 * If keyword is set, the one key follows that word, which comes no earlier than first.
 * @typedef {{ first: number, last: number, step: number, counter?: number, keyword?: string, readOnly?: boolean }} Span
 */
/** @typedef {{ flags: string[], spans: Span[], uses: string[], isParent?: boolean }} Entry uses has the flags of all its key specifications. */
/**
 * A write without keys is one whose keys are unknown. written has those that it may change. isStep is set if it can surely be part of a transaction.
 * telling is set if it gives out or moves what its keys hold. Calls with the same text are alike.
 * @typedef {{ kind: Kind, keys: string[], written: string[], isStep?: boolean, telling?: string }} Description
 */

/** For how long a name that the nodes lack is not asked for again. */
const FRESH_MS = 1000;

/** These may come before the login or are answered here, or else COMMAND does not tell how to repeat them. @type {Map<string, Kind>} */
const OWN = new Map([["flushall", "flush"], ["flushdb", "flush"]]);
for (const name of "hello auth quit reset ping client cluster command readonly multi exec discard unwatch reg.wait reg.resolve reg.raisefloor".split(" ")) {
  OWN.set(name, "repeatable");
}

/** @type {Description} */
const UNFAMILIAR = { kind: "write", keys: [], written: [] };

/** @param {any[]} pairs */
const fields = (pairs) => Object.fromEntries(pairs.flatMap((name, at) => (at % 2 ? [] : [[name, pairs[at + 1]]])));

/** @param {any[]} description @returns {Span[]} */
function spansOf(description) {
  const spans = [];
  for (const spec of description[8].map(fields)) {
    const [{ index, keyword, startfrom }, { keynumidx, firstkey, lastkey, keystep }] = [spec.begin_search, spec.find_keys].map((part) => fields(fields(part).spec));
    const readOnly = spec.flags.includes("RO");
    if (keyword) spans.push({ readOnly, first: startfrom, last: 0, step: 1, keyword: keyword.toLowerCase() });
    else if (index && keynumidx !== undefined) spans.push({ readOnly, first: index + firstkey, last: 0, step: keystep, counter: index + keynumidx });
    else if (index && lastkey !== undefined) spans.push({ readOnly, first: index, last: lastkey < 0 ? lastkey : index + lastkey, step: keystep });
  }
  return spans;
}

/** @param {Command} command @param {Span[]} spans */
function keysOf(command, spans) {
  const keys = [];
  for (const { first, last, step, counter, keyword } of spans) {
    for (let at = first; keyword && at + 1 < command.length; at++) if (nameOf(command, at) === keyword) keys.push(command[at + 1]);
    const end = counter ? first + step * Number(command[counter]) : last + 1 + (last < 0 ? command.length : 0);
    for (let at = first; at < Math.min(end, command.length); at += step) keys.push(command[at]);
  }
  return keys;
}

/** Ends the script in a telling. The arguments follow, since they may say whether it peeks or deletes. */
const ARGUMENTS_MARK = "\0";

/** @param {Command} command @param {string[]} uses @param {string[]} keys */
function tellingOf(command, uses, keys) {
  const hasGet = () => command.some((word, at) => at >= 3 && word.length === 3 && nameOf(command, at) === "get");
  if (!uses.includes("access") || (uses.includes("variable_flags") && !hasGet())) return "";
  const name = nameOf(command);
  if (!name.startsWith("eval")) return keys.length > 1 ? name + JSON.stringify(keys) : name; // one's source may be another's destination
  const script = name.startsWith("evalsha") ? nameOf(command, 1) : digestOf(command[1]); // so the EVAL after a NOSCRIPT is like its EVALSHA
  return script + ARGUMENTS_MARK + JSON.stringify(command.slice(2));
}

/** Keys with the same tag share a slot, within which every command is atomic. @param {string} key */
const tagOf = (key) => /^[^{]*\{([^}]+)\}/.exec(key)?.[1] ?? key;

class Catalog {
  /** @type {Map<string, Entry>} */
  #entries = new Map();
  #learnedAt = -Infinity;
  /** The newest that it has been learned from. */
  release = 0;
  /** What the nodes have said of scripts, by their sources or digests. @type {Map<string, boolean>} */
  roamers = new Map();

  /** Tells whether to ask before the command is sent. The nodes may have been upgraded since the last time. @param {Command} command */
  lacks(command) {
    const name = nameOf(command, nameOf(command) === "once" ? 2 : 0);
    return !this.#entries.has(name) && !OWN.has(name) && performance.now() > this.#learnedAt + FRESH_MS;
  }

  /** @param {Buffer} reply @param {number} release */
  learn(reply, release) {
    const descriptions = release >= this.release ? decode(reply) : []; // a newer release knows of more keys
    this.release = Math.max(this.release, release);
    for (const description of descriptions) {
      const subcommands = description[9];
      const uses = description[8].flatMap((/** @type {any[]} */ spec) => fields(spec).flags);
      this.#entries.set(description[0], { flags: description[2], spans: spansOf(description), uses, isParent: subcommands.length > 0 });
      descriptions.push(...subcommands);
    }
    this.#learnedAt = performance.now();
  }

  /** Takes a command that has no id. @param {Command} command @returns {Description} */
  describe(command) {
    const name = nameOf(command);
    const own = OWN.get(name);
    if (own) return { kind: own, keys: [], written: [] };
    const entry = this.#entries.get(name);
    if (!entry) return UNFAMILIAR;
    const { flags, spans, uses } = (entry.isParent && this.#entries.get(`${name}|${nameOf(command, 1)}`)) || entry;
    const keys = keysOf(command, spans);
    const telling = tellingOf(command, uses, keys);
    if (!flags.includes("write") && (keys.length === 0 || flags.includes("readonly"))) {
      return { kind: keys.length === 0 ? "repeatable" : "read", keys, written: [], isStep: !flags.includes("noscript"), telling };
    }
    if (spans.length === 0) return { kind: "flush", keys, written: [] };
    const [[{ first, last, step }], written] = [spans, keysOf(command, spans.filter((span) => !span.readOnly))];
    return { kind: first === 1 && last === -1 && step === 1 && new Set(keys.map(tagOf)).size > 1 ? "keywise" : "write", keys, written, telling };
  }

  /** @param {Command[]} steps @param {string[]} guards @returns {Description} */
  describeTransaction(steps, guards) {
    const described = steps.map((step) => this.describe(step));
    const writes = described.filter((step) => step.kind === "write" || step.kind === "keywise");
    if (writes.some((step) => step.keys.length === 0)) return UNFAMILIAR;
    const keys = [...described.flatMap((step) => step.keys), ...guards.filter((_, at) => at % 2 === 0)];
    const telling = described.some((step) => step.telling) ? `multi ${JSON.stringify(steps)}` : "";
    return { kind: writes.length + guards.length > 0 ? "write" : "read", keys, written: writes.flatMap((step) => step.written), isStep: true, telling };
  }
}

exports.ARGUMENTS_MARK = ARGUMENTS_MARK;
exports.tagOf = tagOf;
exports.Catalog = Catalog;
