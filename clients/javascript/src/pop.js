// Makes a blocking pop of tries that do not block and of waits for a turn, so that no write is under way while it waits.
"use strict";

const { Call, Wait } = require("./call.js");
const { nameOf } = require("./commands.js");
const { errorOf } = require("./resp.js");

/** @import { Catalog } from "./catalog.js" */
/** @import { Deliverer } from "./deliverer.js" */
/** @import { Command } from "./resp.js" */

/** The timeout with which a pop that has an id does not block. */
const AT_ONCE = "0.001";
const FOREVER_MS = 1e12;
/** The longest wait under the caller's own id, which may be a repeat whose element is gone. */
const GIVEN_ID_MS = 5000;

/** @param {Buffer | undefined} reply @param {RegExp} start */
const begins = (reply, start) => start.test(reply?.toString("latin1", 0, 8) ?? "");

/** @param {Command} command @param {Catalog} catalog @param {{ over: boolean }} session @returns {Call} */
function popOf(command, catalog, session) {
  const timeout = command[command.length - 1];
  if (!/^[-+]?(\d+\.?\d*|\.\d+)(e[-+]?\d+)?$/i.test(timeout)) return new Call(command, catalog).refuse("ERR timeout is not a float or out of range");
  if (Number(timeout) < 0) return new Call(command, catalog).refuse("ERR timeout is negative");
  const until = performance.now() + Math.min(1000 * Number(timeout) || FOREVER_MS, FOREVER_MS);
  return new Pop([...command.slice(0, -1), AT_ONCE], catalog, session, until);
}

/** One try. */
class Pop extends Call {
  #again;
  #sources;
  #until;

  /** @param {Command} command @param {Catalog} catalog @param {{ over: boolean }} session @param {number} until */
  constructor(command, catalog, session, until) {
    super(command, catalog);
    const inner = command.slice(this.given ? 2 : 0);
    this.#again = () => Object.assign(new Pop(command, catalog, session, until), { pipeline: this.pipeline });
    this.#sources = inner.slice(1, ["blmove", "brpoplpush"].includes(nameOf(inner)) ? 2 : -1);
    this.session = session;
    this.#until = until;
  }

  /** Gives the last try, which has the reply. @param {Deliverer} deliverer @param {number} since @returns {Promise<Call>} */
  async take(deliverer, since) {
    if (this.given) await this.#awaitTurn(deliverer, GIVEN_ID_MS); // only the pop can say what became of the id
    await deliverer.deliver([this], this.given ? performance.now() : since);
    let pop = /** @type {Call} */ (this);
    while (begins(pop.reply, /^([*$]-1|_)\r/) && !this.given && performance.now() < this.#until) {
      const turn = await this.#awaitTurn(deliverer, FOREVER_MS);
      if (errorOf(turn)) {
        pop.reply = turn; // nothing was taken
      } else if (!begins(turn, /^\*2\r\n:0\r/)) {
        pop = this.#again();
        pop.identify(0);
        await deliverer.deliver([pop], performance.now());
      }
    }
    return pop;
  }

  /** @param {Deliverer} deliverer @param {number} most */
  async #awaitTurn(deliverer, most) {
    const [first, ...others] = this.#sources;
    const ms = Math.ceil(Math.min(Math.max(this.#until - performance.now(), 0), most));
    const wait = new Wait(["REG.WAIT", first, "0", String(ms), "TURN", ...others], this.session);
    await deliverer.deliver([wait], performance.now());
    return /** @type {Buffer} */ (wait.reply);
  }
}

exports.popOf = popOf;
exports.Pop = Pop;
