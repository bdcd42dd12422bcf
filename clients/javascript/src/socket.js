import { Duplex } from "node:stream";
import { Courier } from "./courier.js";
import { Session } from "./session.js";

/** @import { Socket } from "node:net" */
/** @import { Dial } from "./courier.js" */
/** @import { Nodes } from "./nodes.js" */

/**
 * What a client takes for its socket. It answers every command and does not break while one is under way,
 * so the client never has cause to send anything again.
 */
export class GridSocket extends Duplex {
  connecting = true;
  #session;
  #courier;
  #timeout;
  #busy = true;
  #referenced = true;
  /** Since when commands have waited with no batch being answered in time. */
  #waitingSince = 0;
  /** When the first bytes came that the present batch does not hold. @type {number | undefined} */
  #arrived;
  /** @type {Socket | undefined} */
  #subscription;

  /** @param {string} host @param {number} port @param {Nodes} nodes @param {Dial} dial */
  constructor(host, port, nodes, dial) {
    super({ allowHalfOpen: false });
    this.remoteAddress = host;
    this.remotePort = port;
    this.#timeout = nodes.timeout;
    this.#session = new Session(nodes.scripts);
    this.#courier = new Courier(`${host}:${port}`, nodes, this.#session, (...address) => {
      const socket = dial(...address);
      return this.#referenced ? socket : socket.unref();
    });
    this.#open().catch((error) => this.destroy(error));
  }

  async #open() {
    await this.#courier.connect();
    this.connecting = false;
    this.emit("connect");
    this.emit("secureConnect");
    await this.#work();
  }

  /** @param {Buffer} chunk @param {string} _encoding @param {() => void} done */
  _write(chunk, _encoding, done) {
    this.#session.add(chunk);
    this.#arrived ??= performance.now();
    this.#schedule();
    done();
  }

  /** @param {() => void} done */
  _final(done) {
    this.#session.over = true;
    this.#subscription?.destroy();
    this.#schedule();
    done();
  }

  _read() {}

  /** @param {Error | null} error @param {(error: Error | null) => void} done */
  _destroy(error, done) {
    this.#courier.close();
    done(error);
  }

  #schedule() {
    if (this.#busy) return;
    this.#busy = true;
    process.nextTick(() => this.#work().catch((error) => this.destroy(error)));
  }

  async #work() {
    while (!this.#subscription && !this.destroyed) {
      const batch = this.#session.nextBatch();
      if (batch.length === 0) break;
      this.#waitingSince = Math.max(this.#waitingSince, this.#arrived ?? 0);
      this.#arrived = undefined;
      if (await this.#courier.deliver(batch, this.#waitingSince + this.#timeout)) this.#waitingSince = performance.now();
      this.push(Buffer.concat(batch.flatMap((call) => call.reply ?? [])));
    }
    if (!this.#subscription && this.#session.subscribing) await this.#subscribe();
    this.#subscription?.write(this.#session.passThrough());
    if (this.#session.over) this.push(null);
    else this.#busy = false;
  }

  /** From here on the socket is the node's own, and the client subscribes again when it breaks. */
  async #subscribe() {
    const { socket } = await this.#courier.connect();
    socket.removeAllListeners("data").on("data", (chunk) => this.push(chunk));
    socket.once("close", () => this.destroy());
    this.#subscription = socket;
  }

  ref() {
    this.#referenced = true;
    this.#courier.link?.socket.ref();
    return this;
  }

  unref() {
    this.#referenced = false;
    this.#courier.link?.socket.unref();
    return this;
  }

  // The courier sees to these.
  setTimeout = () => this;
  setNoDelay = () => this;
  setKeepAlive = () => this;
}
