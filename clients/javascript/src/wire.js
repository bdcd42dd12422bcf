"use strict";

const { encode, Splitter } = require("./resp.js");

/** @import { Socket } from "node:net" */
/** @import { Command } from "./resp.js" */

/** A node has sent nothing for as long as it was given. */
class Silence extends Error {}

/** A socket to one node. */
class Wire {
  #input = new Splitter();
  /** @type {Error | undefined} */
  #failure;
  /** @type {(heard: boolean) => void} */
  #wake = () => {};
  #connected = false;

  /** @param {Socket} socket */
  constructor(socket) {
    this.socket = socket.setNoDelay(true);
    socket.once("encrypted" in socket ? "secureConnect" : "connect", () => {
      this.#connected = true;
      this.#wake(true);
    });
    socket.on("data", (/** @type {Buffer} */ chunk) => {
      this.#input.add(chunk);
      this.#wake(true);
    });
    socket.on("error", (error) => (this.#failure ??= error));
    socket.on("close", () => {
      this.#failure ??= new Error("the node closed the connection");
      this.#wake(true);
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

  /** @param {number} patience the longest silence to put up with */
  async receive(patience) {
    let reply;
    while (!(reply = this.#input.next())) await this.#event(patience);
    return reply;
  }

  /** Gives a reply that has come already, if any. */
  next() {
    return this.#input.next();
  }

  /** Ends the patience of a receive that is under way. */
  interrupt() {
    this.#wake(false);
  }

  /** @param {number} patience */
  async #event(patience) {
    if (this.#failure) throw this.#failure;
    let timer;
    const heard = await new Promise((resolve) => {
      this.#wake = resolve;
      // After a stall of this process, timers run before the input that is waiting. The socket keeps the process alive.
      timer = setTimeout(() => setImmediate(resolve, false), patience).unref();
    });
    clearTimeout(timer);
    if (!heard) throw new Silence(`the node was silent for ${Math.round(patience)} ms`);
  }
}

exports.Silence = Silence;
exports.Wire = Wire;
