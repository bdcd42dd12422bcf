"use strict";

const os = require("node:os");
const { setTimeout: sleep } = require("node:timers/promises");

/** @import { Send, Spare } from "./registers.js" */

/** The longest time between looks at a stopwatch, since timers stand still while the machine is suspended. */
const GLANCE_MS = 250;
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** A clock that goes on while the machine is suspended. Only Linux's uptime is fine enough, and a jump ahead of the other is safe. */
const uptime = process.platform === "linux" ? () => os.uptime() * 1000 : Date.now;

/** Starts a countdown, and gives what reads it. The cluster's clocks go on through a suspend, and performance.now does not. @param {number} ttl */
function countdown(ttl) {
  const [monotonic, up] = [performance.now(), uptime()];
  return () => ttl - Math.max(performance.now() - monotonic, uptime() - up);
}

/** @param {Promise<unknown>} promise one that is never rejected @param {number} time @returns {Promise<boolean>} */
function endsWithin(promise, time) {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, Math.min(time, LONGEST_TIMER_MS), false).unref();
    void promise.then(() => {
      clearTimeout(timer);
      resolve(true);
    });
  });
}

/** The lease ended before the work that it guarded. */
class LeaseLost extends Error {}

/** A granted lease. Its stopwatch starts before each request, so it runs out before the cluster's does. */
class Lease {
  #send;
  #left;
  #life = new AbortController();

  /** @param {Send} send @param {string} key @param {number} token @param {() => number} left */
  constructor(send, key, token, left) {
    this.#send = send;
    /** The key, with any prefix. */
    this.key = key;
    this.#left = left;
    /** The fencing token, to pass to whatever the lease protects. */
    this.token = token;
    /** Aborted when the lease is released or found lost. Under withLease, also when its time runs out. */
    this.signal = this.#life.signal;
  }

  /** The milliseconds for which the lease is surely still held, unless someone deletes its key. */
  remaining() {
    return this.signal.aborted ? 0 : Math.max(this.#left(), 0);
  }

  /** Gives false if the lease is lost. @param {number} ttl */
  renew(ttl) {
    return this.#renewBy(this.#send, ttl);
  }

  /** @param {Send} send @param {number} ttl */
  async #renewBy(send, ttl) {
    const left = countdown(ttl);
    const [applied] = await send(this.key, ["LEASE.RENEW", this.key, this.token, ttl]);
    if (Number(applied) !== 1) this.#lose();
    else if (left() > this.#left()) this.#left = left;
    return Number(applied) === 1;
  }

  /** Gives false if the lease was already lost. */
  async release() {
    this.#life.abort();
    const [applied] = await this.#send(this.key, ["LEASE.RELEASE", this.key, this.token]);
    return Number(applied) === 1;
  }

  /** @template T @param {number} ttl @param {(lease: Lease) => Promise<T>} work @param {() => Spare | undefined} [openSpare] */
  async keepDuring(ttl, work, openSpare) {
    void this.#keep(ttl, openSpare);
    void this.#awaitRemaining(ttl / 10).then(() => this.#lose()); // a tenth early, since timers fire late
    let result, held;
    try {
      result = await work(this);
    } finally {
      held = this.remaining() > 0;
      held = (await this.release().catch(() => true)) && held; // after an error it expires by itself
    }
    if (!held) throw this.#loss();
    return result;
  }

  /**
   * Renews three times within the ttl. Replies come in order, so any slow command of the client holds a renewal up.
   * Once one has waited for a sixth of the ttl, the rest go on a connection of their own.
   * @param {number} ttl @param {() => Spare | undefined} [openSpare]
   */
  async #keep(ttl, openSpare) {
    /** @type {Spare | undefined} */
    let spare;
    this.signal.addEventListener("abort", () => spare?.close());
    for (await this.#awaitRemaining((ttl * 2) / 3); this.remaining() > 0; await this.#awaitRemaining((ttl * 2) / 3)) {
      const renewal = this.#renewBy(spare?.send ?? this.#send, ttl).catch(() => {}); // the stopwatch says when it is too late
      if (!spare && !(await endsWithin(renewal, ttl / 6)) && !this.signal.aborted) {
        spare = openSpare?.();
        if (spare) continue;
      }
      await renewal;
      await this.#pause(10);
    }
  }

  /** @param {number} remaining */
  async #awaitRemaining(remaining) {
    while (this.remaining() > remaining) await this.#pause(Math.min(this.remaining() - remaining, GLANCE_MS));
  }

  /** Ends early with the lease. @param {number} time */
  #pause(time) {
    return sleep(Math.max(time, 1), undefined, { signal: this.signal }).catch(() => {});
  }

  #loss() {
    return new LeaseLost(`the lease "${this.key}" ended before its work`);
  }

  #lose() {
    this.#life.abort(this.#loss());
  }
}

/** @param {Send} send @param {string} key @param {string} holder @param {number} ttl */
async function tryAcquire(send, key, holder, ttl) {
  const left = countdown(ttl);
  const [applied, token] = await send(key, ["LEASE.ACQUIRE", key, holder, ttl]);
  return Number(applied) === 1 ? new Lease(send, key, Number(token), left) : null;
}

exports.countdown = countdown;
exports.LeaseLost = LeaseLost;
exports.Lease = Lease;
exports.tryAcquire = tryAcquire;
