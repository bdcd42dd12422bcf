"use strict";

const { bulk } = require("./resp.js");

/** @import { Command } from "./resp.js" */
/** @typedef {{ family: string, name: string, push?: Buffer }} Item Without a push, it stands for messages that were missed. */

/** Takes the numbered messages of channels from node after node, so that each comes once and in order, or the caller is told. */
class Streams {
  /** The number of each channel's last message, by family and name. A key has none. @type {Map<string, { family: string, name: string, number?: string, promised?: boolean }>} */
  #heard = new Map();
  /** @type {Item[]} */
  #news = [];

  /** Gives false for the state of a key. @param {string} family @param {string} name @param {string} payload */
  note(family, name, payload) {
    const [head, kind, number] = /^([=ps])(\d+) /.exec(payload) ?? [];
    const last = this.#heard.get(`${family} ${name}`);
    const starts = !head || kind === "=";
    if (last && starts && number !== last.number) this.miss(family, name);
    if (starts || last?.number) this.#heard.set(`${family} ${name}`, { family, name, number });
    if (head && last?.number && kind === (family || "p")) {
      const push = `>3\r\n${bulk(`${family}message`)}${bulk(name)}${bulk(payload.slice(head.length))}`;
      this.#news.push({ family, name, push: Buffer.from(push, "latin1") });
    }
    return head !== undefined;
  }

  /** Takes a subscription that was confirmed without a node. If it is to a channel, that will start too late. @param {string} family @param {string} name */
  promise(family, name) {
    if (!this.#heard.has(`${family} ${name}`)) this.#heard.set(`${family} ${name}`, { family, name, promised: true });
  }

  /** Tells whether it is known to be a channel, or was promised and may be one. @param {string} family @param {string} name */
  mayBeChannel(family, name) {
    const last = this.#heard.get(`${family} ${name}`);
    return last?.number !== undefined || last?.promised === true;
  }

  /** @param {string} family @param {string} name */
  miss(family, name) {
    this.#news.push({ family, name });
  }

  /** What a new node must get before the subscriptions. @returns {Command[]} */
  resumptions() {
    return [...this.#heard.values()].flatMap(({ family, name, number }) => (number ? [["CLIENT", "RESUME", `${family}subscribe`, name, number]] : []));
  }

  /** @param {string} family @param {string} name */
  forget(family, name) {
    this.#heard.delete(`${family} ${name}`);
  }

  take() {
    return this.#news.splice(0);
  }
}

exports.Streams = Streams;
