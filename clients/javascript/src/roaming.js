// Finds the scripts that may use other calls' keys without naming them.
"use strict";

const { tagOf } = require("./catalog.js");
const { nameOf } = require("./commands.js");

/** @import { Call } from "./call.js" */
/** @import { Link } from "./link.js" */

/** The first in which a script can. */
const ROAMING_RELEASE = 8;
const MAX_ROAMERS = 1024;

/** Gives the calls with scripts that may roam, if the calls of their hash tag name no key in common. @param {Call[]} batch @param {Map<string, boolean>} known */
function crossing(batch, known) {
  const scripted = batch.length === 1 ? [] : batch.filter((call) => call.scripts.some(([, text]) => known.get(text) !== false));
  /** @type {Map<string, string[]>} */
  const common = new Map();
  for (const { keys } of scripted.length > 0 ? batch : []) {
    const named = new Set(keys);
    for (const tag of new Set(keys.map(tagOf))) common.set(tag, (common.get(tag) ?? keys).filter((key) => named.has(key)));
  }
  return scripted.filter((call) => call.keys.some((key) => common.get(tagOf(key))?.length === 0));
}

/** Gives the calls of which that cannot be said yet. @param {Call[]} calls @param {Map<string, boolean>} known */
function markRoaming(calls, known) {
  for (const call of calls) call.roams = call.scripts.some(([, text]) => known.get(text));
  return calls.filter((call) => !call.roams && !call.scripts.every(([, text]) => known.has(text)));
}

/**
 * Marks the calls as the node says, and tells whether any roams. One does if the node cannot tell.
 * @param {Call[]} calls @param {Link} link @param {number} patience
 */
async function askAbout(calls, link, patience) {
  if (link.release < ROAMING_RELEASE) return false;
  const scripts = [...new Map(calls.flatMap((call) => call.scripts).map((script) => [script[1], nameOf(script).replace("_ro", "")]))];
  const replies = (await link.ask(scripts.map(([text, name]) => ["COMMAND", "ROAMS", name, text]), patience)).map(String);
  const known = link.catalog.roamers;
  if (known.size >= MAX_ROAMERS) known.clear();
  for (const [at, [text]] of scripts.entries()) if (replies[at].startsWith(":")) known.set(text, replies[at] === ":1\r\n");
  markRoaming(calls, new Map(scripts.map(([text], at) => [text, replies[at] !== ":0\r\n"])));
  return calls.some((call) => call.roams);
}

exports.crossing = crossing;
exports.markRoaming = markRoaming;
exports.askAbout = askAbout;
