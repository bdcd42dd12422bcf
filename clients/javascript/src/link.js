import { codeOf, messageOf } from "./errors.js";
import { errorOf } from "./resp.js";
import { Silence, Wire } from "./wire.js";

/** @import { Socket } from "node:net" */
/** @import { Greeting } from "./greeting.js" */
/** @import { Nodes } from "./nodes.js" */
/** @import { Command } from "./resp.js" */
/** @typedef {(host: string, port: number) => Socket} Dial */

/**
 * A healthy node answers within a second, and nearly always within half of that. Lasting silence may be a slow network.
 * @param {number} silences
 */
export const patienceFor = (silences) => 500 << Math.min(silences >> 1, 16);
/** @param {number} attempt */
export const pauseAfter = (attempt) => Math.min(5 * 2 ** attempt, 500) * (0.5 + Math.random());

/** A real connection that moves from node to node. */
export class Link {
  /** @type {Wire | undefined} */
  wire;
  openings = 0;
  closed = false;
  loginRefused = false;
  /** Where the wire leads. @type {string | undefined} */
  #address;
  /** Whether the node is known to be of the right cluster. */
  #checked = false;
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

  /** Leads the wire to the best node, and sets it up as the client set up its connection. @param {number} patience */
  async ready(patience, check = true) {
    if (this.closed) throw new Error("the connection was closed");
    const address = this.#astray ? this.#home : this.#nodes.choose(this.#home, this.#address);
    if (address !== this.#address || this.wire?.broken) await this.#open(address, patience);
    if (check && (!this.#checked || this.#nodes.stale)) await this.#check(patience);
  }

  /** @param {string} address @param {number} patience */
  async #open(address, patience) {
    this.drop();
    [this.#address, this.#astray] = [address, !this.#nodes.isReachable(address)];
    this.openings++;
    const colon = address.lastIndexOf(":");
    this.wire = new Wire(this.#dial(address.slice(0, colon).replace(/^\[|\]$/g, ""), Number(address.slice(colon + 1))));
    await this.wire.connected(patience);
    const error = (await this.ask(await this.#greeting.commands(), patience)).map(errorOf).find(Boolean);
    if (error) {
      this.loginRefused ||= codeOf(error) === "WRONGPASS";
      throw new Error(`the login was refused: ${error}`);
    }
  }

  /** @param {number} patience */
  async #check(patience) {
    const questions = this.#nodes.stale ? ["ID", "NODES"] : ["ID"];
    const [id, list] = await this.ask(questions.map((question) => ["CLUSTER", question]), patience);
    if (codeOf(errorOf(id)) === "NOAUTH") return; // the node will tell the client so
    if (errorOf(id) || !this.#nodes.isOurs(String(id))) throw new Error(errorOf(id) || "the node is of another cluster");
    this.#checked = true;
    if (list) this.#nodes.learn(String(list));
  }

  /** @param {Command[]} commands */
  send(commands) {
    this.wire?.send(commands);
  }

  /** @param {number} count @param {number} patience */
  async receive(count, patience) {
    const replies = [];
    while (replies.length < count) {
      if (!this.wire) throw new Error("the connection was closed");
      const reply = await this.wire.receive(patience);
      this.#astray = false;
      if (this.#greeting.login.length > 0 && errorOf(reply).startsWith("NOAUTH ")) throw new Error("the node has withdrawn the login");
      replies.push(reply);
    }
    return replies;
  }

  /** @param {Command[]} commands @param {number} patience */
  ask(commands, patience) {
    this.send(commands);
    return this.receive(commands.length, patience);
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
    return trouble;
  }

  leave() {
    if (this.#address && !this.closed) this.#nodes.failed(this.#address);
    this.drop();
  }

  drop() {
    this.wire?.socket.destroy();
    [this.wire, this.#address, this.#checked, this.#proven] = [undefined, undefined, false, false];
  }

  close() {
    this.closed = true;
    this.wire?.socket.destroy();
  }
}
