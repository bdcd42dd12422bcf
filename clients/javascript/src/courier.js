import { setTimeout as sleep } from "node:timers/promises";
import { Clock } from "./clock.js";
import { Link } from "./link.js";
import { errorOf } from "./resp.js";

/** @import { Socket } from "node:net" */
/** @import { Call } from "./call.js" */
/** @import { Nodes } from "./nodes.js" */
/** @import { Session } from "./session.js" */
/** @typedef {(host: string, port: number) => Socket} Dial */

/** A healthy node answers within a second, and nearly always within half of that. @param {number} attempt */
const patienceFor = (attempt) => 500 << Math.min(attempt >> 1, 2);
/** @param {number} attempt */
const pauseAfter = (attempt) => Math.min(5 * 2 ** attempt, 500) * (0.5 + Math.random());

/** Gets one connection's calls answered, by whichever node can. */
export class Courier {
  /** @type {Link | undefined} */
  link;
  #closed = false;
  #clock = new Clock();
  #home;
  #nodes;
  #session;
  #dial;

  /** @param {string} home @param {Nodes} nodes @param {Session} session @param {Dial} dial */
  constructor(home, nodes, session, dial) {
    this.#home = home;
    this.#nodes = nodes;
    this.#session = session;
    this.#dial = dial;
    nodes.seeds.add(home);
  }

  /** Gives each known node a try, and fails as the last one did. */
  async connect() {
    for (let attempt = 0; ; attempt++) {
      try {
        return await this.#ready(patienceFor(attempt));
      } catch (error) {
        this.#leave();
        if (attempt >= this.#nodes.all.length + 1 || this.#closed) throw error;
      }
    }
  }

  close() {
    this.#closed = true;
    this.link?.socket.destroy();
  }

  /** Settles every call, and tells whether that was in time. @param {Call[]} batch @param {number} deadline */
  async deliver(batch, deadline) {
    let open = batch.filter((call) => !call.reply);
    deadline += Math.max(...open.map((call) => call.hold));
    for (let attempt = 0, passes = 0; open.length > 0; attempt++) {
      if (attempt > 0) await sleep(pauseAfter(attempt - 1));
      await this.#attempt(open, patienceFor(attempt), passes);
      const fence = Math.max(...open.map((call) => call.fence));
      if (fence > 0) {
        this.#clock.pass(fence);
        passes++;
      }
      keepOrder(batch);
      open = batch.filter((call) => !call.reply);
      if (open.length > 0 && (performance.now() >= deadline || this.#closed)) {
        open.forEach((call) => call.giveUp());
        return false;
      }
    }
    return true;
  }

  /** @param {Call[]} calls @param {number} patience @param {number} passes */
  async #attempt(calls, patience, passes) {
    try {
      const link = await this.#ready(patience);
      // A client that has sent only its first command may not have logged in yet.
      if (this.#session.greeting.size > 0 || !calls[0].endsBatch) await this.#check(link, patience);
      const micros = this.#clock.next(passes);
      const attempts = calls.map((call) => call.attempt(micros));
      link.send(attempts.flat());
      for (const [i, call] of calls.entries()) call.judge(await link.receive(attempts[i].length, patience + call.hold));
      if (calls.some((call) => !call.reply && /^(CLUSTERDOWN|UNKNOWN) /.test(call.trouble))) this.#leave();
      else this.#nodes.answered(link.address);
    } catch (error) {
      this.#leave();
      for (const call of calls) call.trouble = `CLUSTERDOWN no node answered: ${error}`;
    }
  }

  /** Gives a link to the best node, set up as the client set up its connection. @param {number} patience */
  async #ready(patience) {
    if (this.#closed) throw new Error("the connection was closed");
    const address = this.#nodes.choose(this.#home, this.link?.address);
    if (this.link && this.link.address === address && !this.link.broken) return this.link;
    this.link?.socket.destroy();
    const colon = address.lastIndexOf(":");
    const link = new Link(address, this.#dial(address.slice(0, colon).replace(/^\[|\]$/g, ""), Number(address.slice(colon + 1))));
    this.link = link;
    await link.connected(patience);
    const greeting = [...this.#session.greeting.values()];
    link.send(greeting);
    const refusal = (await link.receive(greeting.length, patience)).find(errorOf);
    if (refusal) {
      this.#session.over = true; // on a new connection the client may have a newer password
      throw new Error(`${address} refused the login: ${errorOf(refusal)}`);
    }
    return link;
  }

  /** @param {Link} link @param {number} patience */
  async #check(link, patience) {
    const stale = this.#nodes.stale;
    if (link.checked && !stale) return;
    link.send(stale ? [["CLUSTER", "ID"], ["CLUSTER", "NODES"]] : [["CLUSTER", "ID"]]);
    const [id, list] = await link.receive(stale ? 2 : 1, patience);
    if (errorOf(id).startsWith("NOAUTH ")) return; // the node will tell the client so
    if (errorOf(id)) throw new Error(`${link.address} answered ${errorOf(id)}`);
    if (!this.#nodes.isOurs(String(id))) throw new Error(`${link.address} is a node of another cluster`);
    link.checked = true;
    if (list) this.#nodes.learn(String(list));
  }

  #leave() {
    if (this.link && !this.#closed) this.#nodes.failed(this.link.address);
    this.link?.socket.destroy();
    this.link = undefined;
  }
}

/**
 * Keeps each key's calls in order when one must be sent again: it may not run after a later write, and a later read is
 * asked again.
 * @param {Call[]} batch
 */
function keepOrder(batch) {
  const keyed = batch.filter((call) => call.kind !== "repeatable");
  const [fixed, open] = [new Set(), new Set()];
  for (const call of keyed.toReversed()) {
    if (call.served && call.id) fixed.add(call.key);
    else if (!call.reply && fixed.has(call.key)) call.stopRunning();
  }
  for (const call of keyed) {
    if (!call.reply) open.add(call.key);
    else if (call.served && !call.id && !call.endsBatch && open.has(call.key)) call.reopen();
  }
}
