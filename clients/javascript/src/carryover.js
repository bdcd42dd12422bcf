"use strict";

/** @import { Duplex } from "node:stream" */
/** @import { Renewer } from "./renewer.js" */
/** @import { Command } from "./resp.js" */

/** What belongs to a client, and not to one of its sockets. A library may connect anew without a word, and to its caller that is one connection. */
class Carryover {
  /** The keys and stamps of WATCH, for the next EXEC. @type {Command} */
  guards = [];
  /** Whether it was, or a command behind it. */
  watchRefused = false;
  /** The session that made the last WATCH. @type {{ closed: boolean } | undefined} */
  watcher;
  /** By pattern, the keys that a closed socket had told of, until another follows it. @type {Map<string, Map<string, number>>} */
  followed = new Map();
  /** That of a socket which has served a key, and so has the client's login. @type {Renewer | undefined} */
  renewer;
  /** That of the pool which the client is a member of. @type {Carryover | undefined} */
  pool;
  /** @type {Map<Duplex, Promise<unknown>>} */
  #closings = new Map();

  unwatch() {
    [this.guards, this.watchRefused, this.watcher] = [[], false, undefined];
  }

  /** Takes it unless the present one's socket is still open. @param {Renewer} renewer */
  offer(renewer) {
    if (!this.renewer || this.renewer.retired) this.renewer = renewer;
    this.pool?.offer(renewer);
  }

  /** @param {Duplex} socket */
  add(socket) {
    const closing = new Promise((resolve) => socket.once("close", resolve));
    this.#closings.set(socket, closing.then(() => this.#closings.delete(socket)));
  }

  /** Waits until the sockets that the library has ended have answered all that they were given. */
  async drained() {
    for (const [socket, closing] of this.#closings) if (socket.writableEnded) await closing;
  }
}

exports.Carryover = Carryover;
