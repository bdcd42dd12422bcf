"use strict";

const { codeOf, messageOf, REFUSED, unmarked } = require("./errors.js");
const { NoCredentials } = require("./greeting.js");
const { errorOf } = require("./resp.js");
const { Silence, Wire } = require("./wire.js");

/** @import { Socket } from "node:net" */
/** @import { Greeting } from "./greeting.js" */
/** @import { Nodes } from "./nodes.js" */
/** @import { Command } from "./resp.js" */
/** @typedef {(host: string, port: number) => Socket} Dial */

/**
 * A healthy node answers within a second, and nearly always within half of that. Lasting silence may be a slow network.
 * @param {number} silences
 */
const patienceFor = (silences) => 500 << Math.min(silences >> 1, 16);
/** @param {number} attempt */
const pauseAfter = (attempt) => Math.min(5 * 2 ** attempt, 500) * (0.5 + Math.random());

/** The longest hold for which a node's silence is simply waited out. */
const BRIEF_HOLD = 750;

/** The second is needed by release 7 for commands of several keys, and gives the node's release. */
const CHECK = [["CLUSTER", "ID"], ["CLIENT", "CAPA", "keywise", "release", "listing", "numbers", "ordinary"]];
const LIST = ["CLUSTER", "NODES"];
const PUSH = ">".charCodeAt(0);

/** Its cause is a node's error to a command that sets a connection up. */
class RefusedGreeting extends Error {}

/** A real connection that moves from node to node. */
class Link {
  /** @type {Wire | undefined} */
  wire;
  /** The last that it has carried, which a scout reads. */
  key = "";
  openings = 0;
  closed = false;
  loginRefused = false;
  /** If set, a silent node is heard out until then, unless another answers. That tells a frozen node from a slow network. */
  deadline = 0;
  /** The same, but it cuts no first patience short. */
  hearUntil = 0;
  /** A spare link that has answered, and takes over once this has broken. @type {Link | undefined} */
  #relief;
  /** Where the wire leads. @type {string | undefined} */
  #address;
  /** Whether the node is known to be of the right cluster. */
  #checked = false;
  /** Whether the next reply but for pushes is the list of nodes. */
  #owesList = false;
  /** That of the node which was checked last. */
  release = 0;
  /** Whether this socket has done its work before. */
  #proven = false;
  /** Whether the last address may be out of this client's reach. */
  #astray = false;
  #home;
  #nodes;
  #greeting;
  #dial;

  /** @param {string} home @param {Nodes} nodes @param {Greeting} greeting @param {Dial} dial */
  constructor(home, nodes, greeting, dial) {
    this.#home = home;
    this.#nodes = nodes;
    this.#greeting = greeting;
    this.#dial = dial;
    nodes.seeds.add(home);
  }

  /** Whether the list of nodes is due to be read. */
  get stale() {
    return this.#nodes.stale;
  }

  get #end() {
    return this.deadline || this.hearUntil;
  }

  /** Leads the wire to the best node, and sets it up as the client set up its connection. @param {number} patience */
  async ready(patience, check = true) {
    await this.#greeting.vet();
    if (this.closed) throw new Error("the connection was closed");
    if (this.#nodes.isDue(this.#home)) this.#doubt(this.#home);
    this.#nodes.startVisits();
    const address = this.#astray && !this.#address ? this.#home : this.#nodes.choose(this.#home, this.#address);
    if (address === this.#address && !this.wire?.broken) return this.#greet([], patience, check);
    await this.#openAny(address, patience, check);
  }

  /**
   * A node that refuses, hangs up or fails the check takes no time, so the next gets the same turn.
   * @param {string} address @param {number} patience @param {boolean} check
   */
  async #openAny(address, patience, check) {
    for (const until = performance.now() + patience; ; ) {
      try {
        return await this.#open(address, patience, check);
      } catch (error) {
        if ([Silence, RefusedGreeting, NoCredentials].some((kind) => error instanceof kind) || this.closed || performance.now() >= until) throw error;
        this.#nodes.failed(address);
        const another = this.#nodes.another(this.#home);
        if (!another) throw error;
        address = another;
      }
    }
  }

  /** @param {string} address @param {number} patience */
  async #open(address, patience, check = true) {
    await this.#connect(address, patience);
    await this.#greet(await this.#greeting.commands(), patience, check);
  }

  /** @param {string} address @param {number} patience */
  async #connect(address, patience) {
    this.drop();
    [this.#address, this.#astray] = [address, !this.#nodes.isReachable(address)];
    this.openings++;
    const [colon, began] = [address.lastIndexOf(":"), performance.now()];
    this.wire = new Wire(this.#dial(address.slice(0, colon).replace(/^\[|\]$/g, ""), Number(address.slice(colon + 1))));
    await this.wire.connected(Math.max(patience, Math.min(1.5 * this.#nodes.dialTime, this.#end - began)));
    this.#nodes.dialTime = performance.now() - began;
  }

  /** Takes one round trip at most. @param {Command[]} greeting @param {number} patience @param {boolean} check */
  async #greet(greeting, patience, check) {
    if (check && this.#checked) return this.refreshList();
    const questions = !check ? [] : this.stale ? [...CHECK, LIST] : CHECK;
    this.send([...greeting, ...questions]);
    for (let left = greeting.length; left > 0; left--) {
      const error = errorOf((await this.receive(1, patience))[0]);
      this.loginRefused = codeOf(error) === "WRONGPASS";
      if (error) throw new RefusedGreeting(`the login was refused: ${error}`, { cause: error });
    }
    const [id, release, list] = await this.receive(questions.length, patience);
    if (!id || (codeOf(errorOf(id)) === "NOAUTH" && !this.#nodes.needsNoLogin)) return; // the node will tell the client so
    if (errorOf(id) || !this.#nodes.isOurs(String(id))) throw new Error(errorOf(id) || "the node is of another cluster");
    this.#checked = true;
    this.release = Number(String(release).slice(1)) || 0;
    this.#nodes.needsNoLogin ||= this.#greeting.login.length === 0;
    if (list && this.#address) this.#nodes.learn(String(list), this.#address);
  }

  /** Asks for the list of nodes if it is due, in no caller's time: receive takes it in. No other reply may be owed. */
  refreshList() {
    if (!this.stale || this.#owesList) return;
    this.#nodes.expectList();
    this.#owesList = true;
    this.send([LIST]);
  }

  /** Takes a reply in if it is the list of nodes, and tells whether it was. @param {Buffer} reply */
  #takesAsList(reply) {
    if (!this.#owesList || !this.#address || reply[0] === PUSH) return false;
    this.#owesList = false;
    this.#nodes.learn(String(reply), this.#address);
    return true;
  }

  /** Gives a reply that has come already, if any. @returns {Buffer | undefined} */
  next() {
    const reply = this.wire?.next();
    return reply && this.#takesAsList(reply) ? this.next() : reply;
  }

  /** Learns the commands again from a node of a newer release. @param {number} patience */
  async updateCatalog(patience) {
    if (this.release <= this.#nodes.catalog.release) return;
    const [reply] = await this.ask([["COMMAND"]], patience);
    if (errorOf(reply)) throw new Error(errorOf(reply));
    this.#nodes.catalog.learn(reply, this.release);
  }

  get catalog() {
    return this.#nodes.catalog;
  }

  /** @param {Command[]} commands */
  send(commands) {
    this.wire?.send(commands);
  }

  /** @param {number} count @param {number} patience @param {number} [hold] for how long a healthy node may hold a reply back */
  async receive(count, patience, hold = 0) {
    const replies = [];
    while (replies.length < count) {
      if (!this.wire) throw new Error("the connection was closed");
      const reply = await (this.#end ? this.#hearOut(this.wire, patience, hold) : this.wire.receive(patience));
      this.#astray = false;
      if (errorOf(reply).startsWith("NOAUTH ")) {
        if (this.#greeting.login.length > 0) throw new Error("the node has withdrawn the login");
        if (this.#nodes.needsNoLogin) this.#greeting.wantLogin();
      }
      if (errorOf(reply).startsWith("ERR max number of clients")) throw new Error(errorOf(reply));
      if (!this.#takesAsList(reply)) replies.push(unmarked(reply));
    }
    return replies;
  }

  /** @param {Wire} wire @param {number} patience @param {number} hold */
  async #hearOut(wire, patience, hold) {
    const held = performance.now() + hold;
    const within = (/** @type {number} */ span) => Math.max(Math.min(span, this.#end - performance.now()), 1);
    /** @type {Link | undefined} */
    let other, witness, beside;
    try {
      for (let silences = 0, wait = this.deadline ? within(patience + Math.min(hold, BRIEF_HOLD)) : patience, turnEnds; ; wait = within(turnEnds - performance.now())) {
        try {
          return await wire.receive(wait);
        } catch (error) {
          const address = this.#address;
          if (!(error instanceof Silence) || !address || performance.now() + 1 >= this.#end) throw error;
          if (beside && beside.#proven) {
            this.#relief = beside;
            throw error;
          }
          turnEnds = performance.now() + patience;
          if (performance.now() < held && (await (witness ??= this.#newSpare()).#vouches(address, within(patience)))) continue;
          if (silences === 0) this.#nodes.failed(address); // it gets its turn again, since only this socket may be dead
          other ??= this.#newSpare();
          const atBalancer = address === this.#home && this.#nodes.mayBeBalancer(address);
          if ((silences > 0 || atBalancer) && this.#nodes.another(this.#home)) {
            beside?.close();
            [beside, other.#astray] = [this.#tryHomeBeside(within(patience)), false];
          }
          if (await other.#answers(within(patience))) {
            this.#relief = other;
            throw error;
          }
          if (++silences % 2 === 0) patience *= 2;
        }
      }
    } finally {
      witness?.drop();
      if (beside !== this.#relief) beside?.close();
    }
  }

  /**
   * Home may be frozen, or a balancer and the only way, so its try takes no other's turn. The link is proven if it answers.
   * @param {number} patience
   */
  #tryHomeBeside(patience) {
    const spare = this.#newSpare();
    spare.#open(this.#home, patience).then(() => (spare.#proven = true), () => spare.drop());
    return spare;
  }

  #newSpare() {
    const spare = new Link(this.#home, this.#nodes, this.#greeting, this.#dial);
    spare.#astray = this.#astray;
    return spare;
  }

  /** @param {number} patience */
  async #answers(patience) {
    try {
      await this.ready(patience);
      return true;
    } catch {
      this.leave();
      return false;
    }
  }

  /** Tells whether a node that may hold a reply back for long still speaks on another connection. @param {string} address @param {number} patience */
  async #vouches(address, patience) {
    try {
      await (this.wire ? this.ask([["PING"]], patience) : this.#open(address, patience));
      return true;
    } catch (error) {
      this.drop();
      return !(error instanceof Silence);
    }
  }

  /** @param {string} address */
  #doubt(address) {
    const scout = new Link(this.#home, this.#nodes, this.#greeting, (host, port) => this.#dial(host, port).unref());
    scout.key = this.key;
    this.#nodes.doubt(address, () => scout.#visit(address));
  }

  /** Tries a node in no caller's time. If it is out of this client's reach, home may be the only way. @param {string} address */
  async #visit(address) {
    if (!(await this.#serves(address)) && !this.#nodes.isReachable(address)) await this.#serves(this.#home);
  }

  /** @param {string} address */
  async #serves(address) {
    try {
      await this.#open(address, patienceFor(0));
      // A node that is cut off answers all else.
      const [reply] = this.key && this.#checked ? await this.ask([["EXISTS", this.key]], patienceFor(0)) : [];
      if (reply && REFUSED.includes(codeOf(errorOf(reply)))) throw new Error(errorOf(reply));
      this.worked();
      return true;
    } catch {
      this.leave();
      return false;
    } finally {
      this.drop();
    }
  }

  /** @param {Command[]} commands @param {number} patience */
  ask(commands, patience) {
    this.send(commands);
    return this.receive(commands.length, patience);
  }

  /** Has the next ready ask the node something. */
  mistrust() {
    this.#checked = false;
  }

  worked() {
    if (this.#address) this.#nodes.answered(this.#address);
    this.#proven = true;
  }

  /**
   * Gives the trouble. A socket that merely closes after good work is no sign of a bad address: balancers do that.
   * @param {unknown} error
   */
  broke(error) {
    const trouble = `CLUSTERDOWN no node answered: ${messageOf(error)}, at ${this.#address}`;
    if (this.#proven && !(error instanceof Silence)) this.drop();
    else this.leave();
    if (this.#relief) this.#takeOver(this.#relief);
    return trouble;
  }

  /** @param {Link} spare */
  #takeOver(spare) {
    [this.wire, this.#address, this.#checked, this.release] = [spare.wire, spare.#address, spare.#checked, spare.release];
    [this.#astray, this.loginRefused, this.#relief] = [false, false, undefined];
    this.openings++;
    if (this.#address) this.#nodes.answered(this.#address);
    if (this.closed) this.drop();
  }

  /** A library that has closed the connection may have given up too soon for silence to show. */
  leave() {
    if (this.#address && this.closed) this.#doubt(this.#address);
    else if (this.#address) this.#nodes.failed(this.#address);
    this.drop();
  }

  drop() {
    this.wire?.socket.destroy();
    [this.wire, this.#address, this.#checked, this.#proven, this.#owesList] = [undefined, undefined, false, false, false];
  }

  close() {
    this.closed = true;
    this.wire?.socket.destroy();
  }
}

exports.patienceFor = patienceFor;
exports.pauseAfter = pauseAfter;
exports.RefusedGreeting = RefusedGreeting;
exports.Link = Link;
