"use strict";

const { createHash, randomBytes } = require("node:crypto");

/** Declares that a lane never goes back to an earlier id, so that its receipts can go early. */
const PREFIX = "ack~";

/** How far a register's fence stays behind the cluster's time, in microseconds. */
const GRACE = 100_000;

const monotonic = () => Math.floor(performance.now() * 1000);

/** Makes one connection's ids, of the form ack~lane@micros. It reads the wall clock once, so a later step of that changes nothing. */
class Ids {
  name = "";
  #last = 0;
  #offset = 0;

  constructor() {
    this.setClock(Date.now() * 1000);
  }

  /** Starts new lanes. The random generator is in the process's memory, so in copies of that only the clocks differ. */
  rename() {
    const clocks = `${process.hrtime.bigint()} ${Date.now()}`;
    this.name = PREFIX + createHash("sha256").update(randomBytes(16)).update(clocks).digest("hex").slice(0, 16);
    this.#last = 0;
  }

  /** @param {number} micros */
  setClock(micros) {
    this.#offset = micros - monotonic();
    this.rename(); // since a lane's ids must rise
  }

  /** Moves a clock that is behind up to a time that the cluster has reached. @param {number} fence */
  movePast(fence) {
    this.#offset = Math.max(this.#offset, fence + GRACE - monotonic());
  }

  /** @param {number} passes how often a fence has refused this batch. Each time, its ids are dated further ahead. */
  date(passes) {
    const lead = (GRACE << Math.min(Math.max(passes - 1, 0), 5)) - GRACE;
    this.#last = Math.max(this.#last + 1, monotonic() + this.#offset + lead);
    return this.#last;
  }
}

/**
 * Makes an id that no fence refuses, in a lane of its own, so that it can stay the same for all of a command's keys.
 * @param {string} name @param {number} lane @param {number} micros
 */
const lastingId = (name, lane, micros) => `${name.slice(PREFIX.length)}.${lane}:${micros}`;

exports.Ids = Ids;
exports.lastingId = lastingId;
