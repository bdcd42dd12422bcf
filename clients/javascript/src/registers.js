"use strict";

const { isUtf8 } = require("node:buffer");
const { setTimeout: sleep } = require("node:timers/promises");
const { codeOf, messageOf, unknownId } = require("./errors.js");
const { tryAcquire } = require("./leases.js");
const { takeInTurn } = require("./line.js");

/** @import { Lease } from "./leases.js" */
/** @import { Renewer } from "./renewer.js" */
/** @typedef {string | Buffer} Bytes */
/** @typedef {Bytes | number | bigint} Word */
/** @typedef {(key: string, command: Word[]) => Promise<any>} Send Keys have their prefix, and strings come back as Buffers. */
/** @typedef {{ applied: boolean, version: number }} Verdict */
/** @typedef {{ key: string, token: number }} Held A Lease in the slot of the key to be written, or its token and its key with any prefix. */

/** A wait polls, since REG.WAIT would hold up the client's other commands, renewals included. */
const POLL_MS = 50;

/** @param {unknown[]} reply @returns {Verdict} */
const verdict = ([applied, version]) => ({ applied: Number(applied) === 1, version: Number(version) });

/** @param {[unknown, Buffer | null]} reply */
const register = ([version, value]) => ({ version: Number(version), value });

/** @param {ReturnType<typeof register>} state */
function asText({ version, value }) {
  if (value && !isUtf8(value)) throw new TypeError("the value is not UTF-8: read it with getBuffer or waitBuffer");
  return { version, value: value && String(value) };
}

/** @param {string} word @param {number | bigint | undefined} value */
const option = (word, value) => (value === undefined ? [] : [word, value]);

/** @param {string} word @param {Held | undefined} lease */
const tie = (word, lease) => (lease === undefined ? [] : [word, lease.key, lease.token]);

/** regrid's own commands. Times are in milliseconds, and an absent register has version 0. */
class Registers {
  #prefix;
  /** @type {Send} */
  #send;
  #findRenewer;
  #isClosed;

  /**
   * @param {string} prefix @param {(key: string, command: Bytes[]) => Promise<unknown>} send
   * @param {() => Renewer | undefined} findRenewer gives none for a client without exactlyOnce
   * @param {() => boolean} isClosed
   */
  constructor(prefix, send, findRenewer, isClosed) {
    this.#prefix = prefix;
    this.#send = (key, command) => send(key, command.map((word) => (Buffer.isBuffer(word) ? word : String(word))));
    this.#findRenewer = findRenewer;
    this.#isClosed = isClosed;
  }

  /** @param {string} name @param {string} key @param {Word[]} words */
  #call(name, key, ...words) {
    return this.#send(this.#prefix + key, [name, this.#prefix + key, ...words]);
  }

  /** Refuses a value that is not text. @param {string} key */
  async get(key) {
    return asText(await this.getBuffer(key));
  }

  /** @param {string} key */
  async getBuffer(key) {
    return register(await this.#call("REG.GET", key));
  }

  /**
   * Reads once the version is another or the time is up.
   * @param {string} key @param {number} version @param {number} timeout
   */
  async wait(key, version, timeout) {
    return asText(await this.waitBuffer(key, version, timeout));
  }

  /** @param {string} key @param {number} version @param {number} timeout */
  async waitBuffer(key, version, timeout) {
    if (!(version >= 0 && timeout >= 0)) throw new RangeError(`a wait needs a version and a time, not ${version} and ${timeout}`);
    const until = performance.now() + Number(timeout);
    for (let seen; ; await sleep(Math.max(Math.min(POLL_MS, until - performance.now()), 0))) {
      const due = performance.now() >= until;
      const stamp = await this.#call("REG.STAMP", key); // which, unlike the value, is small
      if (stamp === seen && !due) continue;
      const state = await this.#stateOf(key);
      if (state.version !== Number(version) || due) return state;
      seen = stamp;
    }
  }

  /** A collection has its type in place of a value. @param {string} key */
  async #stateOf(key) {
    try {
      return await this.getBuffer(key);
    } catch (error) {
      if (codeOf(messageOf(error)) !== "WRONGTYPE") throw error;
      return register(await this.#call("REG.WAIT", key, 0, 0));
    }
  }

  /**
   * With ifLease, any write applies only while that is held. With bound, the key also vanishes when the lease ends.
   * @param {string} key @param {Bytes} value @param {{ ifVersion?: number, ttl?: number, ifLease?: Held, bound?: Held }} [options]
   */
  async set(key, value, { ifVersion, ttl, ifLease, bound } = {}) {
    const ties = [...tie("IFLEASE", ifLease), ...tie("BOUND", bound)];
    return verdict(await this.#call("REG.SET", key, value, ...option("IFVER", ifVersion), ...option("PX", ttl), ...ties));
  }

  /**
   * Adds, unless the sum would be out of bounds. The number is exact up to 2^53.
   * @param {string} key @param {number} delta @param {{ min?: number, max?: number, ifLease?: Held }} [options]
   */
  async add(key, delta, { min, max, ifLease } = {}) {
    const reply = await this.#call("REG.ADD", key, delta, ...option("MIN", min), ...option("MAX", max), ...tie("IFLEASE", ifLease));
    return { ...verdict(reply), number: Number(reply[2]) };
  }

  /** @param {string} key @param {number} offset @param {Bytes} bytes @param {{ ifVersion?: number, ifLease?: Held }} [options] */
  async patch(key, offset, bytes, { ifVersion, ifLease } = {}) {
    return verdict(await this.#call("REG.PATCH", key, offset, bytes, ...option("IFVER", ifVersion), ...tie("IFLEASE", ifLease)));
  }

  /** @param {string} key @param {{ ifVersion?: number, ifLease?: Held }} [options] */
  async delete(key, { ifVersion, ifLease } = {}) {
    return verdict(await this.#call("REG.DEL", key, ...option("IFVER", ifVersion), ...tie("IFLEASE", ifLease)));
  }

  /**
   * Settles a write, given its UNKNOWN error or its id. If it has not run, it never will. This throws UNKNOWN again
   * while the cluster is out of reach, IDEXPIRED after the retry window, and the write's own error if it had one.
   * @param {string} key @param {unknown} unknown
   * @returns {Promise<{ ran: boolean, reply: unknown }>} the reply as the node gave it, with strings as Buffers
   */
  async resolve(key, unknown) {
    const id = typeof unknown === "string" || Buffer.isBuffer(unknown) ? unknown : unknownId(unknown);
    if (!id) throw new TypeError(`the error names no write with an unknown outcome: ${unknown}`);
    try {
      return { ran: true, reply: await this.#call("REG.RESOLVE", key, id) };
    } catch (error) {
      if (codeOf(messageOf(error)) === "NOTAPPLIED") return { ran: false, reply: null };
      throw error;
    }
  }

  /**
   * Gives the lease, or null if it is held. It is the caller's to renew and release.
   * @param {string} key @param {string} holder @param {number} ttl
   */
  acquire(key, holder, ttl) {
    return tryAcquire(this.#send, this.#prefix + key, holder, ttl);
  }

  /**
   * Waits in line for a lease, renews it during the work, and releases it. It throws LeaseLost if the lease ended before the work.
   * @template T
   * @param {string} key @param {string} holder @param {number} ttl
   * @param {(lease: Lease) => Promise<T>} work
   * @param {{ signal?: AbortSignal }} [options] The signal ends the waiting.
   */
  async withLease(key, holder, ttl, work, { signal } = {}) {
    const lease = await takeInTurn(this.#send, this.#prefix + key, holder, ttl, signal);
    let renewer = this.#findRenewer();
    return lease.keepDuring(ttl, work, (key, command) => {
      renewer = this.#findRenewer() ?? renewer; // a cluster may be replacing its node's client
      return renewer && !this.#isClosed() ? renewer.send(command) : this.#send(key, command);
    });
  }
}

exports.Registers = Registers;
