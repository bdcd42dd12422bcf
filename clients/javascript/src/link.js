import { encode, errorOf, Splitter } from "./resp.js";

/** @import { Socket } from "node:net" */
/** @import { Command } from "./resp.js" */

/** A real connection to one node. */
export class Link {
  /** Whether the node is known to be of the right cluster. */
  checked = false;
  #input = new Splitter();
  /** @type {Error | undefined} */
  #failure;
  #wake = () => {};
  #connected = false;

  /** @param {string} address @param {Socket} socket */
  constructor(address, socket) {
    this.address = address;
    this.socket = socket.setNoDelay(true);
    socket.once("encrypted" in socket ? "secureConnect" : "connect", () => {
      this.#connected = true;
      this.#wake();
    });
    socket.on("data", (/** @type {Buffer} */ chunk) => {
      this.#input.add(chunk);
      this.#wake();
    });
    socket.on("error", (error) => (this.#failure ??= error));
    socket.on("close", () => {
      this.#failure ??= new Error(`${address} closed the connection`);
      this.#wake();
    });
  }

  get broken() {
    return this.#failure !== undefined;
  }

  /** @param {number} patience */
  async connected(patience) {
    while (!this.#connected) await this.#event(patience);
  }

  /** @param {Command[]} commands */
  send(commands) {
    if (commands.length > 0) this.socket.write(encode(commands));
  }

  /** @param {number} count @param {number} patience the longest silence to put up with */
  async receive(count, patience) {
    const replies = [];
    while (replies.length < count) {
      const reply = this.#input.next();
      if (reply === undefined) await this.#event(patience);
      else if (errorOf(reply).startsWith("ERR max number of clients")) throw new Error(`${this.address} has too many clients`);
      else replies.push(reply);
    }
    return replies;
  }

  /** @param {number} patience */
  async #event(patience) {
    if (this.#failure) throw this.#failure;
    let timer;
    const heard = await new Promise((resolve) => {
      this.#wake = () => resolve(true);
      // After a stall of this process, timers run before the input that is waiting.
      timer = setTimeout(() => setImmediate(resolve, false), patience);
    });
    clearTimeout(timer);
    if (!heard) throw new Error(`${this.address} was silent for ${patience} ms`);
  }
}
