import { Duplex } from "node:stream";
import { isSubscription, nameOf } from "./commands.js";
import { Courier } from "./courier.js";
import { Greeting } from "./greeting.js";
import { Link, patienceFor } from "./link.js";
import { Session } from "./session.js";
import { Subscriber } from "./subscriber.js";

/** @import { Provider } from "./greeting.js" */
/** @import { Dial } from "./link.js" */
/** @import { Nodes } from "./nodes.js" */

/**
 * What a client takes for its socket. It answers every command and does not break while one is under way,
 * so the client never has cause to send anything again.
 */
export class GridSocket extends Duplex {
  connecting = true;
  #session;
  #link;
  #listeningLink;
  #courier;
  #subscriber;
  #busy = true;
  #referenced = true;
  /** Since when commands have waited with no batch being answered in time. */
  #waitingSince = 0;
  /** When the first bytes came that the present batch does not hold. @type {number | undefined} */
  #arrived;
  /** Why the subscriptions cannot be kept. @type {Error | undefined} */
  #blindness;

  /**
   * @param {string} host @param {number} port @param {Nodes} nodes @param {Dial} dial
   * @param {{ provider?: Provider, connectTimeout?: number }} options
   */
  constructor(host, port, nodes, dial, { provider, connectTimeout }) {
    super({ allowHalfOpen: false });
    this.remoteAddress = host;
    this.remotePort = port;
    const greeting = new Greeting(provider);
    /** @type {Dial} */
    const dialLikeThis = (...address) => (this.#referenced ? dial(...address) : dial(...address).unref());
    this.#session = new Session(nodes.scripts, greeting);
    this.#link = new Link(`${host}:${port}`, nodes, greeting, dialLikeThis);
    this.#listeningLink = new Link(`${host}:${port}`, nodes, greeting, dialLikeThis);
    this.#courier = new Courier(this.#link, nodes.timeout);
    this.#subscriber = new Subscriber(this.#listeningLink, greeting, nodes.timeout, {
      tell: (replies) => this.#tell(replies),
      fail: (error) => {
        this.#blindness = error;
        this.#schedule();
      },
    });
    this.#open(2 * nodes.all.length, performance.now() + (connectTimeout || 5000)).catch((error) => this.destroy(error));
  }

  /** Gives each known node a try, and fails as the last one did. @param {number} tries @param {number} deadline */
  async #open(tries, deadline) {
    for (let attempt = 0; this.connecting; attempt++) {
      try {
        await this.#link.ready(Math.max(Math.min(patienceFor(attempt), deadline - performance.now()), 1), false);
        this.connecting = false;
      } catch (error) {
        this.#link.leave();
        if (attempt + 1 >= tries || performance.now() >= deadline || this.destroyed) throw error;
      }
    }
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
    this.#schedule();
    done();
  }

  _read() {}

  /** @param {Error | null} error @param {(error: Error | null) => void} done */
  _destroy(error, done) {
    this.#link.close();
    this.#listeningLink.close();
    done(error);
  }

  /** @param {Buffer} replies */
  #tell(replies) {
    if (!this.#listeningLink.closed) this.push(replies);
  }

  #schedule() {
    if (this.#busy) return;
    this.#busy = true;
    process.nextTick(() => this.#work().catch((error) => this.destroy(error)));
  }

  async #work() {
    for (let head; !this.destroyed && (head = this.#session.peek()); ) {
      const name = nameOf(head);
      if (name === "reset") await this.#subscriber.reset();
      if (!this.#session.inTransaction && (isSubscription(head) || (name === "ping" && this.#subscriber.active))) {
        this.#session.skip();
        await this.#subscriber.run(head);
        if (this.#subscriber.active) this.#link.drop();
      } else {
        await this.#deliver();
      }
    }
    if (this.#blindness) {
      this.destroy(this.#blindness); // the client reports that, connects anew and subscribes again
    } else if (this.#session.over || this.#link.loginRefused) {
      this.#listeningLink.close();
      this.push(null); // on a new connection the client may have a newer password
    } else {
      this.#busy = false;
    }
  }

  async #deliver() {
    const batch = this.#session.nextBatch();
    this.#waitingSince = Math.max(this.#waitingSince, this.#arrived ?? 0);
    this.#arrived = undefined;
    if (await this.#courier.deliver(batch, this.#waitingSince)) this.#waitingSince = performance.now();
    this.#tell(Buffer.concat(batch.flatMap((call) => call.reply ?? [])));
  }

  ref() {
    this.#referenced = true;
    for (const link of [this.#link, this.#listeningLink]) link.wire?.socket.ref();
    return this;
  }

  unref() {
    this.#referenced = false;
    for (const link of [this.#link, this.#listeningLink]) link.wire?.socket.unref();
    return this;
  }

  // The links see to these.
  setTimeout = () => this;
  setNoDelay = () => this;
  setKeepAlive = () => this;
}
