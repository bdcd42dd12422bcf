// What must be known of a command to send it again safely.
"use strict";

const { createHash } = require("node:crypto");

/** @import { Command } from "./resp.js" */

/** How long the commands that visit every slot may take. */
const WALK_MS = 60_000;
const MAX_SCRIPTS = 1024;

/** @param {Command} command */
const nameOf = (command, position = 0) => (command[position] ?? "").toLowerCase();

/** Gives the milliseconds for which a healthy node may hold the reply back. @param {Command} command */
const holdOf = (command) => (["dbsize", "flushall", "flushdb", "regrid"].includes(nameOf(command)) ? WALK_MS : 0);

/** Tells whether it may take long, and changes nothing. @param {Command} command */
const isSurvey = (command) => nameOf(command) === "dbsize" || (nameOf(command) === "regrid" && /^(status|hello|claimed)$/i.test(command[1]));

/** Tells whether a library may send such a command by itself, as it connects. @param {string} name */
const greets = (name) => ["auth", "client", "cluster", "command", "hello", "info", "ping", "readonly", "select"].includes(name);

/** Tells whether a command changes the state of its connection. @param {Command} command */
function setsUp(command) {
  const name = nameOf(command);
  if (name === "client") return ["setname", "setinfo"].includes(nameOf(command, 1));
  return name === "auth" || name === "reset" || (name === "hello" && command.length > 1);
}

/** Gives what a command that names a script's digest is called once it is spelled out, and "" for any other. @param {Command} command */
function nameWithSource(command) {
  const name = nameOf(command, nameOf(command) === "once" ? 2 : 0);
  return name === "evalsha" || name === "evalsha_ro" ? name.replace("sha", "") : "";
}

/** @param {Command} command */
const isSubscription = (command) => /^[sp]?(un)?subscribe$/.test(nameOf(command));

/** @param {Command} command */
function isBlockingPop(command) {
  const once = nameOf(command) === "once" ? 2 : 0;
  return command.length > once + 2 && ["blpop", "brpop", "bzpopmin", "bzpopmax", "blmove", "brpoplpush"].includes(nameOf(command, once));
}

/** @param {Command} command */
const takesLong = (command) => holdOf(command) > 0 || nameOf(command) === "reg.wait" || isBlockingPop(command);

/** Tells whether a command needs a batch of its own, since later ones depend on it or it takes long. @param {Command} command */
const standsAlone = (command) => takesLong(command) || setsUp(command) || isSubscription(command) || nameOf(command) === "watch";

/** @param {string} source */
const digestOf = (source = "") => createHash("sha1").update(source, "latin1").digest("hex");

/** Remembers scripts, since the node that takes over from another may never have seen them. */
class Scripts {
  /** @type {Map<string, string>} */
  #sources = new Map();

  /** Turns EVALSHA into EVAL where it can. The two count as one command under an id. @param {Command} command */
  spellOut(command) {
    return nameOf(command) === "once" ? command.slice(0, 2).concat(this.#withSource(command.slice(2))) : this.#withSource(command);
  }

  /** @param {Command} command */
  #withSource(command) {
    const name = nameOf(command);
    if (name === "eval" || name === "eval_ro") this.#remember(command[1]);
    else if (name === "script" && nameOf(command, 1) === "load") this.#remember(command[2]);
    const source = name.startsWith("evalsha") && this.#sources.get(nameOf(command, 1));
    return source ? [name.replace("sha", ""), source, ...command.slice(2)] : command;
  }

  /**
   * Corrects the reply to SCRIPT EXISTS. A script whose source is not held here may be missing at the next node.
   * @param {Command} digests @param {Buffer} reply
   */
  vouch(digests, reply) {
    let at = 0;
    const correct = (/** @type {string} */ answer) => (this.#sources.has(nameOf(digests, at++)) ? answer : ":0");
    return Buffer.from(reply.toString("latin1").replace(/^:\d$/gm, correct), "latin1");
  }

  #remember(source = "") {
    if (this.#sources.size >= MAX_SCRIPTS) this.#sources.clear();
    this.#sources.set(digestOf(source), source);
  }
}

exports.nameOf = nameOf;
exports.holdOf = holdOf;
exports.isSurvey = isSurvey;
exports.setsUp = setsUp;
exports.nameWithSource = nameWithSource;
exports.isSubscription = isSubscription;
exports.greets = greets;
exports.isBlockingPop = isBlockingPop;
exports.standsAlone = standsAlone;
exports.digestOf = digestOf;
exports.Scripts = Scripts;
