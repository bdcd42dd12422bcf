import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { codeOf, messageOf, REFUSED, unknownId } from "./errors.js";
import { Lease, LeaseLost, tryAcquire } from "./leases.js";

/** @import { Send } from "./registers.js" */

// Those who wait for a lease stand in a line, which all clients share: see clients/SPEC.md. It only decides who asks first.
const TICKET_SIZE = 8;
/** A ticket starts with one of these. Its waiter marks it as present just before it passes others. */
const [UNMARKED, MARKED] = [".", "!"];
/** One that was passed comes back with the next of these, and is left twice as much time with each. */
const RETURNED = [..."#$%&*+"];
/** How long a free lease is left to the first in line. */
const TURN_MS = 100;
/** A waiter polls, since REG.WAIT would hold up the client's other commands, renewals included. */
const POLL_MS = 25;
/** A waiter that fails keeps its caller for up to so long while it cleans up. */
const TIDY_PATIENCE_MS = 1000;
/** It goes on through an outage for the lease's time, or for so long. */
const LEAST_TIDYING_MS = 30_000;
/** How many grants a waiter gives back as too late, during which it keeps the lease from others. */
const MAX_LATE_GRANTS = 3;
const JOIN = `local line = (redis.call('GET', KEYS[1]) or '') .. ARGV[1]
redis.call('SET', KEYS[1], line:sub(-4096 * #ARGV[1]), 'EX', 86400)`;
const RETURN = `local line = redis.call('GET', KEYS[1]) or ''
if #line >= 4096 * #ARGV[1] or line:find(ARGV[1]:sub(2), 1, true) then return end
local at = line:find('[.!]') or #line + 1
redis.call('SET', KEYS[1], line:sub(1, at - 1) .. ARGV[1] .. line:sub(at), 'EX', 86400)`;
const MARK = `local line = redis.call('GET', KEYS[1]) or ''
local at = line:find(ARGV[1]:sub(2), 1, true)
if at then redis.call('SET', KEYS[1], line:sub(1, at - 2) .. '!' .. line:sub(at), 'KEEPTTL') end`;
const LEAVE = `local line = redis.call('GET', KEYS[1]) or ''
local from, to = line:find(ARGV[1]:sub(2), 1, true)
if not from then return end
local before, behind = line:sub(1, from - 2), line:sub(to + 1)
if ARGV[2] == 'won' then
  before, behind = '', behind:gsub('!', '.')
elseif ARGV[2] ~= '' then
  local _, missed = before:find(ARGV[2], 9, true)
  before = (before:sub(1, 8) .. before:sub((missed or 8) + 1)):gsub('[#$%%&*+]', '.')
end
line = before .. behind
if line == '' then redis.call('DEL', KEYS[1]) else redis.call('SET', KEYS[1], line, 'KEEPTTL') end`;

/** A waiter with n before it waits about log2(n) turns. @param {number} tickets */
const turnsFor = (tickets) => TURN_MS * (32 - Math.clz32(tickets));

/** For those before a waiter that have come back. They are alive, and may be too far away for a turn. @param {string} before */
const extraTime = (before) => Math.max(0, ...RETURNED.map((sign, level) => (before.includes(sign) ? 2 * TURN_MS * 2 ** level : 0)));

/** Tells whether an error is that of an outage, and not of a client that has closed. @param {any} error */
const mayPass = (error) => ["UNKNOWN", ...REFUSED].includes(codeOf(messageOf(error?.cause ?? error)));

/** @param {Send} send @param {string} key @param {string} holder @param {number} ttl @param {AbortSignal} [signal] */
export async function takeInTurn(send, key, holder, ttl, signal) {
  const waiter = new Waiter(send, key, holder, ttl, signal);
  try {
    return await waiter.take();
  } catch (error) {
    await Promise.race([waiter.tidy(), sleep(TIDY_PATIENCE_MS, undefined, { ref: false })]);
    // By an id, the caller could get the token of a lease that is being released.
    throw unknownId(error) ? new Error(`ERR CLUSTERDOWN no node confirmed the lease "${key}"`) : error;
  }
}

class Waiter {
  // What it has started: a ticket, a grant, and the ids of a join and of a grant in doubt.
  #ticket = "";
  /** @type {Lease | null} */
  #lease = null;
  /** @type {string | Buffer | undefined} */
  #joinId;
  /** @type {string | Buffer | undefined} */
  #grantId;
  /** The ticket has been in the line. */
  #placed = false;
  /** The last argument of LEAVE. */
  #parting = "";
  #send;
  #key;
  #line;
  #holder;
  #ttl;
  #signal;

  /** @param {Send} send @param {string} key @param {string} holder @param {number} ttl @param {AbortSignal} [signal] */
  constructor(send, key, holder, ttl, signal) {
    this.#send = send;
    this.#key = key;
    this.#line = /[{}]/.test(key) ? `regrid-line=${key}` : `regrid-line:{${key}}`;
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
    let lease = (await this.#readLine()) ? null : await this.#ask();
    if (lease) return lease;
    [this.#ticket, this.#parting, this.#placed] = [UNMARKED + randomBytes(6).toString("base64url").slice(1), "", false];
    await this.#enter();
    while (!lease) {
      await this.#awaitVacancy();
      if (await this.#awaitTurn()) lease = await this.#ask();
    }
    this.#parting = "won";
    await this.#leave().catch(() => {}); // or the next winner removes the ticket
    return lease;
  }

  async #awaitVacancy() {
    for (let seen = 0, version; (version = await this.#readVersion()); seen = version) {
      if (version !== seen) await this.#keepPlace().catch(() => {});
      await this.#pause(POLL_MS);
    }
  }

  /** Joins the line, or comes back to it. It never fails: without a place, the waiter asks whenever it can. */
  async #enter() {
    if (this.#placed) this.#ticket = RETURNED[Math.min(RETURNED.indexOf(this.#ticket.charAt(0)) + 1, RETURNED.length - 1)] + this.#ticket.slice(1);
    await this.#changeLine(this.#placed ? RETURN : JOIN).then(
      () => (this.#placed = true),
      (error) => (this.#joinId = unknownId(error)),
    );
  }

  /** Enters the line again if a winner has removed the ticket, or it never got there. */
  async #keepPlace() {
    await this.#settleJoin();
    const [, line] = await this.#send(this.#line, ["REG.GET", this.#line]);
    if (String(line ?? "").includes(this.#ticket.slice(1))) this.#placed = true;
    else await this.#enter();
  }

  /** Sees to it that the ticket cannot come later. */
  async #settleJoin() {
    if (this.#joinId) await this.#settle(this.#line, this.#joinId);
    this.#joinId = undefined;
  }

  async #ask() {
    try {
      return (this.#lease = await tryAcquire(this.#send, this.#key, this.#holder, this.#ttl));
    } catch (error) {
      this.#grantId = unknownId(error);
      throw error;
    }
  }

  /** Tells whether to ask for the lease. It is false if somebody has had it meanwhile. */
  async #awaitTurn() {
    const began = performance.now();
    let [before, markedAt] = [await this.#readBefore(), 0];
    // Many waiters' time is up at once, and the marks tell them which of them came first.
    const due = () => {
      const missed = began + turnsFor(before.length / TICKET_SIZE) + extraTime(before);
      return markedAt ? Math.max(missed, markedAt + TURN_MS / 2) + turnsFor(before.split(MARKED).length - 1) : missed - TURN_MS / 2;
    };
    while (before) {
      await this.#pause(Math.min(due() - performance.now(), POLL_MS)).catch((error) => {
        this.#parting = lastMissed(before, performance.now() - began);
        throw error;
      });
      const [now, first] = [performance.now(), before.slice(1, TICKET_SIZE)];
      const [held, tickets] = await Promise.all([this.#readVersion(), this.#readBefore()]);
      // Each winner removes the first ticket, so that shows a hold that was too short to see. Nobody else's coming or going counts.
      if (held || !tickets.startsWith(first, 1)) return false;
      before = tickets;
      if (now < due()) continue;
      if (markedAt) break;
      markedAt = performance.now();
      await this.#changeLine(MARK).catch(() => {});
    }
    return true;
  }

  /** It is 0 unless the lease is held. */
  async #readVersion() {
    return Number((await this.#send(this.#key, ["REG.GET", this.#key]))[0]);
  }

  /** A key near the limit has no room for a line, and a user may have no right to it. */
  async #readLine() {
    const [, line] = await this.#send(this.#line, ["REG.GET", this.#line]).catch(() => []);
    return String(line ?? "");
  }

  /** Gives the tickets before this one. One that was passed over has none, and is owed a turn. */
  async #readBefore() {
    const line = await this.#readLine();
    return line.slice(0, Math.floor(Math.max(line.indexOf(this.#ticket.slice(1)), 0) / TICKET_SIZE) * TICKET_SIZE);
  }

  /** @param {string} script @param {string[]} more */
  #changeLine(script, ...more) {
    return this.#send(this.#line, ["EVAL", script, 1, this.#line, this.#ticket, ...more]);
  }

  /** @param {number} time */
  #pause(time) {
    return sleep(Math.max(time, 1), undefined, { signal: this.#signal });
  }

  async tidy() {
    const until = performance.now() + Math.max(this.#ttl, LEAST_TIDYING_MS);
    for (const step of [() => this.#giveBack(), () => this.#leave()]) {
      while ((await step().then(() => false, mayPass)) && performance.now() < until) await sleep(TURN_MS, undefined, { ref: false });
    }
  }

  /** Stops a grant that is in doubt, or releases it. */
  async #giveBack() {
    const [applied, token] = (this.#grantId && (await this.#settle(this.#key, this.#grantId))) || [];
    if (Number(applied) === 1) this.#lease = new Lease(this.#send, this.#key, Number(token), () => 0);
    this.#grantId = undefined;
    await this.#lease?.release();
    this.#lease = null;
  }

  async #leave() {
    await this.#settleJoin();
    if (this.#ticket) await this.#changeLine(LEAVE, this.#parting);
    this.#ticket = "";
  }

  /** Gives a write's reply, if it has one. @param {string} key @param {string | Buffer} id */
  #settle(key, id) {
    return this.#send(key, ["REG.RESOLVE", key, id]).catch((error) => {
      if (mayPass(error)) throw error;
    });
  }
}

/**
 * Gives the last ticket that has missed its turn after so long, or "".
 * A waiter that gives up takes those along but for the first, and ends any extra time, or waiters with little time would never pass them.
 * @param {string} before @param {number} waited
 */
function lastMissed(before, waited) {
  const place = Math.min(2 ** Math.floor(waited / TURN_MS), before.length / TICKET_SIZE) - 1;
  return waited < TURN_MS || before.includes(MARKED) ? "" : before.slice(place * TICKET_SIZE, (place + 1) * TICKET_SIZE);
}
