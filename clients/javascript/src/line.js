"use strict";

const { setTimeout: sleep } = require("node:timers/promises");
const { codeOf, messageOf, REFUSED, unknownId } = require("./errors.js");
const { countdown, Lease, LeaseLost } = require("./leases.js");

/** @import { Send } from "./registers.js" */

/** A waiter polls, since REG.WAIT would hold up the client's other commands, renewals included. */
const POLL_MS = 25;
/** A waiter that fails keeps its caller for up to so long while it cleans up. */
const TIDY_PATIENCE_MS = 1000;
/** It goes on through an outage for the lease's time, or for so long. */
const LEAST_TIDYING_MS = 30_000;
const TIDY_PAUSE_MS = 100;
/** How many grants a waiter gives back as too late, during which it keeps the lease from others. */
const MAX_LATE_GRANTS = 3;

/** @param {any} error */
const causeOf = (error) => codeOf(messageOf(error?.cause ?? error));

/** Tells whether an error is that of an outage, and not of a client that has closed. @param {unknown} error */
const mayPass = (error) => ["UNKNOWN", ...REFUSED].includes(causeOf(error));

/** @param {Send} send @param {string} key @param {string} holder @param {number} ttl @param {AbortSignal} [signal] */
async function takeInTurn(send, key, holder, ttl, signal) {
  const waiter = new Waiter(send, key, holder, ttl, signal);
  try {
    return await waiter.take();
  } catch (error) {
    await Promise.race([waiter.tidy(), sleep(TIDY_PATIENCE_MS, undefined, { ref: false })]);
    // By an id, the caller could get the token of a lease that is being released.
    throw unknownId(error) ? new Error(`ERR CLUSTERDOWN no node confirmed the lease "${key}"`) : error;
  }
}

/** The lease's owner keeps the line, and says when to ask again. */
class Waiter {
  // What it has: a ticket, a grant, or the id of a request in doubt.
  #ticket = "";
  /** @type {Lease | null} */
  #lease = null;
  /** @type {string | Buffer | undefined} */
  #askId;
  #send;
  #key;
  #holder;
  #ttl;
  #signal;

  /** @param {Send} send @param {string} key @param {string} holder @param {number} ttl @param {AbortSignal} [signal] */
  constructor(send, key, holder, ttl, signal) {
    this.#send = send;
    this.#key = key;
    this.#holder = holder;
    this.#ttl = ttl;
    this.#signal = signal;
  }

  async take() {
    for (let late = 0; late < MAX_LATE_GRANTS; late++) {
      this.#signal?.throwIfAborted();
      const lease = await this.#awaitGrant();
      // A grant that was slow to arrive may be all but over, and its renewal may be as slow.
      if (lease.remaining() < (this.#ttl * 2) / 3) await lease.renew(this.#ttl);
      if (lease.remaining() > this.#ttl / 10) return lease;
      await this.#giveBack();
    }
    throw new LeaseLost(`the lease "${this.#key}" came too late to use`);
  }

  async #awaitGrant() {
    for (;;) {
      const ticket = this.#ticket;
      const [, version, , , pause = 0] = await this.#ask();
      if (this.#lease) return this.#lease;
      await this.#pause(Number(pause));
      // Otherwise it is left to another, or the owner is to time the way.
      if (Number(version) !== 0 && this.#ticket === ticket) await this.#awaitChange(Number(version));
    }
  }

  /** Does without a place where there is none to be had, as when the line's key holds something else. */
  async #ask() {
    try {
      return await this.#request("TICKET", this.#ticket);
    } catch (error) {
      if (!["ERR", "WRONGTYPE", "OOM"].includes(causeOf(error))) throw error;
    }
    return this.#request();
  }

  /** @param {string[]} options */
  async #request(...options) {
    const left = countdown(this.#ttl);
    const reply = await this.#send(this.#key, ["LEASE.ACQUIRE", this.#key, this.#holder, this.#ttl, ...options]).catch((error) => {
      this.#askId = unknownId(error);
      throw error;
    });
    this.#note(reply, left);
    return reply;
  }

  /** @param {unknown[]} reply @param {() => number} left */
  #note([applied, token, , ticket = this.#ticket], left) {
    this.#ticket = String(ticket);
    if (Number(applied) === 1) this.#lease = new Lease(this.#send, this.#key, Number(token), left);
  }

  /** Looks often at first, since holds may be short. @param {number} version */
  async #awaitChange(version) {
    for (let pause = 1; Number((await this.#send(this.#key, ["REG.GET", this.#key]))[0]) === version; pause *= 2) {
      await this.#pause(Math.min(pause, POLL_MS));
    }
  }

  /** @param {number} time */
  #pause(time) {
    return sleep(time, undefined, { signal: this.#signal });
  }

  async tidy() {
    // A request in doubt may run at any time, and its grant counts from then.
    const until = this.#askId ? Infinity : performance.now() + Math.max(this.#ttl, LEAST_TIDYING_MS);
    while ((await this.#giveBack().then(() => false, mayPass)) && performance.now() < until) await sleep(TIDY_PAUSE_MS, undefined, { ref: false });
  }

  /** Settles any request in doubt, and releases the grant or the ticket. */
  async #giveBack() {
    try {
      if (this.#askId) this.#note(await this.#send(this.#key, ["REG.RESOLVE", this.#key, this.#askId]), () => 0);
    } catch (error) {
      if (mayPass(error)) throw error;
    }
    this.#askId = undefined;
    if (this.#lease) await this.#lease.release();
    else if (this.#ticket) await this.#send(this.#key, ["LEASE.RELEASE", this.#key, "TICKET", this.#ticket]);
    [this.#lease, this.#ticket] = [null, ""];
  }
}

exports.takeInTurn = takeInTurn;
