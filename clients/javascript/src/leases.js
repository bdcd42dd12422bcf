"use strict";

const os = require("node:os");
const { setTimeout: sleep } = require("node:timers/promises");

/** @import { Send } from "./registers.js" */
/** @typedef {(key: string, command: (string | number)[]) => Promise<any>} SendRenewal */

/** The longest time between looks at a stopwatch, since timers stand still while the machine is suspended. */
const GLANCE_MS = 250;
const LONGEST_RETRY_MS = 320;
/** How long a lease is kept for a release that waits. What it waits behind may never end. */
const CLOSING_MS = 10_000;

/** A clock that goes on while the machine is suspended. Only Linux's uptime is fine enough, and a jump ahead of the other is safe. */
const uptime = process.platform === "linux" ? () => os.uptime() * 1000 : Date.now;

/** Starts a countdown, and gives what reads it. The cluster's clocks go on through a suspend, and performance.now does not. @param {number} ttl */
function countdown(ttl) {
  const [monotonic, up] = [performance.now(), uptime()];
  return () => ttl - Math.max(performance.now() - monotonic, uptime() - up);
}

/** Ends early at the signal. @param {number} time @param {AbortSignal} signal */
const pause = (time, signal) => sleep(Math.max(time, 1), undefined, { signal }).catch(() => {});

/** Gives the time until a failed renewal's next try. Leases share these moments, and so a round trip. @param {number} failures @param {number} ttl */
function untilRetry(failures, ttl) {
  const period = Math.min(5 * 2 ** failures, LONGEST_RETRY_MS, ttl / 10);
  return period - (performance.now() % period);
}

/** The lease ended before the work that it guarded. */
class LeaseLost extends Error {}

/** A granted lease. Its stopwatch starts before each request, so it runs out before the cluster's does. */
class Lease {
  #send;
  #left;
  #life = new AbortController();
  /** Whether its block has ended with the lease held. */
  #closing = false;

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

  /** @param {SendRenewal} send @param {number} ttl */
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

  /**
   * The release goes behind the client's other commands, so that it passes none of the work's. The lease is kept meanwhile, within a limit.
   * @template T @param {number} ttl @param {(lease: Lease) => Promise<T>} work @param {SendRenewal} sendRenewal
   */
  async keepDuring(ttl, work, sendRenewal) {
    const keeping = new AbortController();
    this.signal.addEventListener("abort", () => this.#closing || keeping.abort());
    void this.#keep(ttl, sendRenewal, keeping.signal);
    void this.#awaitLeft(ttl / 10, this.signal).then(() => this.#lose()); // a tenth early, since timers fire late
    let result, held;
    try {
      result = await work(this);
    } finally {
      held = this.#closing = this.remaining() > 0;
      void pause(CLOSING_MS, keeping.signal).then(() => keeping.abort());
      held = (await this.release().catch(() => true)) && held; // after an error it expires by itself
      keeping.abort();
    }
    if (!held) throw this.#loss();
    return result;
  }

  /** Renews three times within the ttl. @param {number} ttl @param {SendRenewal} send @param {AbortSignal} signal */
  async #keep(ttl, send, signal) {
    for (let failures = 0; ; ) {
      await this.#awaitLeft((ttl * 2) / 3, signal);
      if (signal.aborted || this.#left() <= 0) return;
      try {
        if (!(await this.#renewBy(send, ttl))) return;
        failures = 0;
      } catch {
        await pause(untilRetry(++failures, ttl), signal); // the stopwatch says when it is too late
      }
    }
  }

  /** @param {number} left @param {AbortSignal} signal */
  async #awaitLeft(left, signal) {
    while (!signal.aborted && this.#left() > left) await pause(Math.min(this.#left() - left, GLANCE_MS), signal);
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
