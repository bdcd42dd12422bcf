import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

/** @import { Send } from "./registers.js" */

// Those who wait stand in a line, which all clients share: see clients/SPEC.md. It only decides who asks first.
const TICKET_SIZE = 8;
/** How long a free lease is left to the first in line. */
const TURN_MS = 100;
/** A waiter polls, since REG.WAIT would hold up the client's other commands, renewals included. */
const POLL_MS = 25;
const JOIN = `local line = (redis.call('GET', KEYS[1]) or '') .. ARGV[1]
redis.call('SET', KEYS[1], line:sub(-4096 * #ARGV[1]), 'EX', 86400)`;
const LEAVE = `local line = redis.call('GET', KEYS[1]) or ''
local from, to = line:find(ARGV[1], 1, true)
if not from then return end
line = (ARGV[2] and '' or line:sub(1, from - 1)) .. line:sub(to + 1)
if line == '' then redis.call('DEL', KEYS[1]) else redis.call('SET', KEYS[1], line, 'KEEPTTL') end`;

/** The lease ended before the work that it guarded. */
export class LeaseLost extends Error {}

/** A granted lease. Its stopwatch starts before each request, so it runs out before the cluster's does. */
export class Lease {
  #send;
  #key;
  #until;
  #life = new AbortController();
  /** @type {NodeJS.Timeout | undefined} */
  #alarm;

  /** @param {Send} send @param {string} key @param {number} token @param {number} until */
  constructor(send, key, token, until) {
    this.#send = send;
    this.#key = key;
    this.#until = until;
    /** The fencing token, to pass to whatever the lease protects. */
    this.token = token;
    /** Aborted when the lease is released or found lost. Under withLease, also when its time runs out. */
    this.signal = this.#life.signal;
  }

  /** The milliseconds for which the lease is surely still held, unless someone deletes its key. */
  remaining() {
    return this.signal.aborted ? 0 : Math.max(this.#until - performance.now(), 0);
  }

  /** Gives false if the lease is lost. @param {number} ttl */
  async renew(ttl) {
    const asked = performance.now();
    const [applied] = await this.#send(this.#key, ["LEASE.RENEW", this.#key, this.token, ttl]);
    if (Number(applied) === 1) this.#until = Math.max(this.#until, asked + ttl);
    else this.#lose();
    return Number(applied) === 1;
  }

  /** Gives false if the lease was already lost. */
  async release() {
    this.#life.abort();
    const [applied] = await this.#send(this.#key, ["LEASE.RELEASE", this.#key, this.token]);
    return Number(applied) === 1;
  }

  /** @template T @param {number} ttl @param {(lease: Lease) => Promise<T>} work */
  async keepDuring(ttl, work) {
    void this.#keep(ttl);
    let result, held;
    try {
      result = await work(this);
    } finally {
      clearTimeout(this.#alarm);
      held = this.remaining() > 0;
      held = (await this.release().catch(() => true)) && held; // after an error it expires by itself
    }
    if (!held) throw this.#loss();
    return result;
  }

  /** Renews three times within the ttl. The alarm comes a tenth early, since timers fire late. @param {number} ttl */
  async #keep(ttl) {
    while (this.remaining() > 0) {
      clearTimeout(this.#alarm);
      this.#alarm = setTimeout(() => this.#lose(), Math.min(Math.max(this.remaining() - ttl / 10, 0), 2 ** 30));
      await sleep(Math.max(this.remaining() - (ttl * 2) / 3, 10), undefined, { signal: this.signal })
        .then(() => this.renew(ttl))
        .catch(() => {}); // the stopwatch says when it is too late
    }
  }

  #loss() {
    return new LeaseLost(`the lease "${this.#key}" ended before its work`);
  }

  #lose() {
    this.#life.abort(this.#loss());
  }
}

/** @param {Send} send @param {string} key @param {string} holder @param {number} ttl */
export async function tryAcquire(send, key, holder, ttl) {
  const asked = performance.now();
  const [applied, token] = await send(key, ["LEASE.ACQUIRE", key, holder, ttl]);
  return Number(applied) === 1 ? new Lease(send, key, Number(token), asked + ttl) : null;
}

/** @param {Send} send @param {string} key @param {string} holder @param {number} ttl @param {AbortSignal} [signal] */
export async function takeInTurn(send, key, holder, ttl, signal) {
  for (;;) {
    signal?.throwIfAborted();
    const lease = await awaitGrant(send, key, holder, ttl, signal);
    // A grant that was slow to arrive may be all but over, and its renewal may be as slow.
    if (lease.remaining() < (ttl * 2) / 3) await lease.renew(ttl);
    if (lease.remaining() > ttl / 10) return lease;
  }
}

/** @param {Send} send @param {string} key @param {string} holder @param {number} ttl @param {AbortSignal} [signal] */
async function awaitGrant(send, key, holder, ttl, signal) {
  const acquire = () => tryAcquire(send, key, holder, ttl);
  const waiter = new Waiter(send, key, signal);
  let lease = (await waiter.readLine()) ? null : await acquire();
  if (lease) return lease;
  try {
    await waiter.changeLine(JOIN);
    while (!lease) {
      await waiter.awaitVacancy();
      if (await waiter.awaitTurn()) lease = await acquire();
    }
    return lease;
  } finally {
    await waiter.changeLine(LEAVE, ...(lease ? ["won"] : []));
  }
}

class Waiter {
  #ticket = randomBytes(6).toString("base64url");
  #send;
  #key;
  #line;
  #signal;

  /** @param {Send} send @param {string} key @param {AbortSignal} [signal] */
  constructor(send, key, signal) {
    this.#send = send;
    this.#key = key;
    this.#line = /[{}]/.test(key) ? `regrid-line=${key}` : `regrid-line:{${key}}`;
    this.#signal = signal;
  }

  /** A key near the limit has no room for a line, and a user may have no right to it. */
  async readLine() {
    const [, line] = await this.#send(this.#line, ["REG.GET", this.#line]).catch(() => []);
    return String(line ?? "");
  }

  /** A line that is wrong costs order and nothing else. @param {string} script @param {string[]} how */
  async changeLine(script, ...how) {
    await this.#send(this.#line, ["EVAL", script, 1, this.#line, this.#ticket, ...how]).catch(() => {});
  }

  async awaitVacancy() {
    while (Number((await this.#send(this.#key, ["REG.GET", this.#key]))[0]) !== 0) await this.#pause();
  }

  /** Tells whether to ask for the lease. A waiter with n before it waits about log2(n) turns, unless the line moves. */
  async awaitTurn() {
    const before = await this.#place();
    for (const until = performance.now() + TURN_MS * (32 - Math.clz32(before)); performance.now() < until; ) {
      await this.#pause();
      if ((await this.#place()) !== before) return false;
    }
    return true;
  }

  /** Counts the tickets before this one. One that was passed over is owed a turn. */
  async #place() {
    return Math.floor(Math.max((await this.readLine()).indexOf(this.#ticket), 0) / TICKET_SIZE);
  }

  #pause() {
    return sleep(POLL_MS, undefined, { signal: this.#signal });
  }
}
