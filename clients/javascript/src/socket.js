"use strict";

const { Duplex } = require("node:stream");
const { Call } = require("./call.js");
const { isSubscription, nameOf } = require("./commands.js");
const { Deliverer } = require("./deliverer.js");
const { codeOf } = require("./errors.js");
const { Carryover } = require("./carryover.js");
const { Greeting } = require("./greeting.js");
const { Link, patienceFor } = require("./link.js");
const { Mirrors } = require("./mirrors.js");
const { Pop } = require("./pop.js");
const { Renewer } = require("./renewer.js");
const { errorOf } = require("./resp.js");
const { Session } = require("./session.js");
const { Subscriber } = require("./subscriber.js");

/** @import { Provider } from "./greeting.js" */
/** @import { Grid } from "./grid.js" */
/** @import { Dial } from "./link.js" */
/**
 * @typedef {object} Final What the connection's own options say.
 * @property {Provider} [provider]
 * @property {number} [connectTimeout]
 * @property {number} [timeout]
 * @property {boolean} [fromArrival] whether a command's time runs even while those ahead of it are being answered
 * @property {Carryover} [carryover]
 * @property {(error: Error) => void} [report] has the client emit an error
 */

/**
 * What a client takes for its socket. It answers every command and does not break while one is under way,
 * so the client never has cause to send anything again.
 */
class GridSocket extends Duplex {
  connecting = true;
  /** Gets the error when no node serves the subscriptions. The socket stays open, since a library forgets much at a close. */
  report;
  #carryover;
  #catalog;
  #session;
  #link;
  #listeningLink;
  #deliverer;
  #renewer;
  #mirrors;
  #subscriber;
  #busy = true;
  #referenced = true;
  #timeout;
  #fromArrival;
  /** When a batch was last answered in time. */
  #servedAt = 0;

  /** @param {string} host @param {number} port @param {Grid} grid @param {Dial} dial @param {Final} final */
  constructor(host, port, grid, dial, { provider, connectTimeout, timeout, fromArrival, carryover = new Carryover(), report }) {
    // It never asks for a pause. node-redis would keep the rest of a pipeline back, which would then pass for a later one.
    super({ allowHalfOpen: false, writableHighWaterMark: Number.MAX_SAFE_INTEGER });
    this.remoteAddress = host;
    this.remotePort = port;
    this.report = report;
    this.#carryover = carryover;
    carryover.add(this);
    this.#timeout = grid.timeoutFor(timeout);
    this.#fromArrival = fromArrival;
    const home = `${host}:${port}`;
    const nodes = grid.at(home);
    this.#catalog = nodes.catalog;
    const greeting = new Greeting(provider);
    /** @type {Dial} */
    const dialLikeThis = (...address) => (this.#referenced ? dial(...address) : dial(...address).unref());
    this.#session = new Session(nodes, greeting, carryover, grid.isCluster ? () => grid.entry(home) : undefined);
    this.#link = new Link(home, nodes, greeting, dialLikeThis);
    this.#listeningLink = new Link(home, nodes, greeting, dialLikeThis);
    this.#deliverer = new Deliverer(this.#link, this.#timeout);
    this.#renewer = new Renewer(new Link(home, nodes, greeting, (...address) => dial(...address).unref()), this.#timeout);
    this.#mirrors = new Mirrors(carryover.followed);
    this.#subscriber = new Subscriber(this.#listeningLink, greeting, this.#timeout, this.#mirrors, {
      tell: (replies) => this.#tell(replies),
      fail: (error) => {
        process.nextTick(() => this.destroyed || this.report?.(error));
        this.#schedule();
      },
    });
    this.#open(nodes.all.length, performance.now() + (connectTimeout || 5000)).catch((error) => this.destroy(error));
  }

  /**
   * Gives each known node two tries, and fails as the last one did. The second is patient, since the network may be slow.
   * @param {number} known @param {number} deadline
   */
  async #open(known, deadline) {
    this.#link.deadline = deadline;
    for (let attempt = 0; ; attempt++) {
      try {
        const left = Math.max(deadline - performance.now(), 1);
        await this.#link.ready(attempt < known ? Math.min(patienceFor(0), left) : left / (2 * known - attempt), false);
        break;
      } catch (error) {
        this.#link.leave();
        if (attempt + 1 >= 2 * known || performance.now() >= deadline || this.destroyed) throw error;
      }
    }
    await this.#deliverer.survey();
    await this.#carryover.drained(); // or a command could overtake an earlier one, and an EXEC its WATCH
    if (this.destroyed) return;
    this.connecting = false;
    this.emit("connect");
    this.emit("secureConnect");
    await this.#work();
  }

  /** @param {Buffer} chunk @param {string} _encoding @param {() => void} done */
  _write(chunk, _encoding, done) {
    this.#session.add(chunk);
    this.#schedule();
    done();
  }

  /** @param {() => void} done */
  _final(done) {
    this.#session.over = true;
    this.#subscriber.retire();
    this.#schedule();
    done();
  }

  _read() {}

  /** @param {Error | null} error @param {(error: Error | null) => void} done */
  _destroy(error, done) {
    this.#session.closed = true;
    this.#link.close();
    this.#renewer.retire();
    this.#stopListening();
    done(error);
  }

  /** For a socket whose client is known only once it has connected. @param {Carryover} carryover */
  followFor(carryover) {
    this.#mirrors.inherited = carryover.followed;
  }

  #stopListening() {
    this.#listeningLink.close();
    this.#subscriber.retire();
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
        const { arrived } = this.#session;
        this.#session.skip();
        await this.#subscriber.run(head, arrived);
        if (this.#subscriber.active) this.#link.drop();
      } else {
        await this.#deliver(head);
      }
    }
    if (this.#session.inTransaction && !this.#session.over) {
      this.#busy = false; // on a new connection, the remaining steps would run one by one
    } else if (this.#session.over || this.#link.loginRefused || this.#listeningLink.loginRefused) {
      this.#stopListening();
      this.push(null); // on a new connection the client may have a newer password
    } else {
      this.#busy = false;
    }
  }

  /** @param {string[]} head */
  async #deliver(head) {
    const since = Math.max(this.#session.arrived, this.#fromArrival ? 0 : this.#servedAt);
    let failure = this.#catalog.lacks(head) ? await this.#learn(since) : "";
    const right = this.#session.unknownRight(head);
    if (right) failure ||= await this.#tryRight(right, since);
    const batch = this.#session.nextBatch(since, this.#timeout, failure);
    const needsNode = batch.some((call) => !call.reply);
    if (needsNode && batch[0] instanceof Pop) {
      batch[0] = await batch[0].take(this.#deliverer, since);
      if (batch[0].served) this.#servedAt = performance.now();
    } else if ((await this.#deliverer.deliver(batch, since, this.#fromArrival)) && needsNode) {
      this.#servedAt = performance.now();
    }
    if (batch.some((call) => call.served && call.key)) this.#carryover.offer(this.#renewer);
    this.#session.noteFailures(batch);
    this.#tell(Buffer.concat(batch.flatMap((call) => call.reply ?? [])));
  }

  /** Asks for the catalog, and gives any error. @param {number} since */
  async #learn(since) {
    const question = new Call(["COMMAND"]);
    await this.#deliverer.deliver([question], since, true);
    const reply = /** @type {Buffer} */ (question.reply);
    if (!errorOf(reply)) this.#catalog.learn(reply, this.#link.release);
    return errorOf(reply);
  }

  /** Runs an empty script, and gives the error if no node has answered. @param {string} name @param {number} since */
  async #tryRight(name, since) {
    const question = new Call([name, "", "0"], this.#catalog);
    await this.#deliverer.deliver([question], since, true);
    const error = errorOf(/** @type {Buffer} */ (question.reply));
    if (question.served) this.#session.mayRun.set(name, codeOf(error) !== "NOPERM");
    return question.served ? "" : error;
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

exports.GridSocket = GridSocket;
