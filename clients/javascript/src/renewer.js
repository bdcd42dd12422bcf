"use strict";

const { Call } = require("./call.js");
const { Deliverer } = require("./deliverer.js");
const { codeOf, REFUSED } = require("./errors.js");
const { decode, errorOf, wordOf } = require("./resp.js");

/** @import { Link } from "./link.js" */

/** The most renewals of one round trip. */
const MAX_BATCH = 1024;

/** One that a node turns away is left to its lease to repeat, so that a slot which is down holds up no other's. */
class Renewal extends Call {
  /** The code with which a node has done so. */
  refusal = "";

  /** @param {Buffer[]} replies */
  judge(replies) {
    super.judge(replies);
    const code = codeOf(errorOf(replies[0]));
    if (this.reply || !["UNKNOWN", ...REFUSED].includes(code)) return;
    this.refusal = code;
    this.giveUp(this.trouble);
  }
}

/** Carries the renewals of all of a client's lease blocks, on a link that nothing else uses. Each block has one under way at most. */
class Renewer {
  /** Whether the client's socket that it was made for has closed. */
  retired = false;
  /** @type {{ call: Renewal, settle: (reply: Buffer) => void }[]} */
  #waiting = [];
  #busy = false;
  #link;
  #deliverer;

  /** @param {Link} link @param {number} timeout */
  constructor(link, timeout) {
    this.#link = link;
    this.#deliverer = new Deliverer(link, timeout);
  }

  /** @param {(string | number)[]} command @returns {Promise<number[]>} */
  async send(command) {
    const call = new Renewal(command.map((word) => wordOf(String(word))), this.#link.catalog);
    /** @type {Buffer} */
    const reply = await new Promise((settle) => {
      this.#waiting.push({ call, settle });
      if (!this.#busy) void this.#work();
    });
    if (errorOf(reply)) throw new Error(errorOf(reply));
    return decode(reply);
  }

  /** From now on it keeps no socket open between renewals, since nobody would close that. */
  retire() {
    this.retired = true;
    if (!this.#busy) this.#link.drop();
  }

  async #work() {
    this.#busy = true;
    while (this.#waiting.length > 0) {
      const batch = this.#waiting.splice(0, MAX_BATCH);
      const calls = batch.map(({ call }) => call);
      for (const [lane, call] of calls.entries()) call.identify(lane);
      await this.#deliverer.deliver(calls, performance.now());
      if (calls.some(({ refusal }) => refusal === "CLUSTERDOWN" || refusal === "UNKNOWN")) this.#link.leave(); // it may be cut off
      for (const { call, settle } of batch) settle(/** @type {Buffer} */ (call.reply));
    }
    this.#busy = false;
    if (this.retired) this.#link.drop();
  }
}

exports.Renewer = Renewer;
