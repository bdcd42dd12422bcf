import { setTimeout as sleep } from "node:timers/promises";
import { nameOf } from "./commands.js";
import { codeOf, masked } from "./errors.js";
import { pauseAfter } from "./link.js";
import { bulk, errorOf, errorReply, wordsOf } from "./resp.js";
import { Silence } from "./wire.js";

/** @import { Greeting } from "./greeting.js" */
/** @import { Link } from "./link.js" */
/** @import { Command } from "./resp.js" */
/** @typedef {{ tell: (replies: Buffer) => void, fail: (error: Error) => void }} Audience */

/** After so long without a message the node must read a key, which one that is cut off cannot, though it answers PING. */
const PROBE_AFTER = 750;
const PATIENCE = 1000;
/** For a node that is tried at the end of the timeout. */
const LEAST_PATIENCE = 500;
const KEYS_PER_COMMAND = 1000;
const MESSAGE = /^>3\r\n\$\d\r\ns?message\r\n/;

/**
 * Keeps one connection's subscriptions on a node that can read their keys, so that silence means no change.
 * Its link speaks RESP3, where a subscriber may read. The client's confirmations are made here.
 */
export class Subscriber {
  /** By the prefix of their commands. @type {Record<string, Set<string>>} */
  #keys = { "": new Set(), s: new Set() };
  /** The keys whose state the present node has yet to give. @type {Set<string>} */
  #unseen = new Set();
  /** @type {Buffer[]} */
  #news = [];
  /** When to probe. */
  #due = 0;
  #failures = 0;
  /** When silence last meant no change, or the caller was told otherwise. */
  #servedAt = 0;
  /** Commands and listening take turns on the link. */
  #turn = Promise.resolve();
  #listening = false;
  /** Whether the turn is spent waiting for a message, and whether a command wants it. */
  #idle = false;
  #wanted = false;
  #link;
  #greeting;
  #timeout;
  #audience;

  /** @param {Link} link @param {Greeting} greeting @param {number} timeout @param {Audience} audience */
  constructor(link, greeting, timeout, audience) {
    this.#link = link;
    this.#greeting = greeting;
    this.#timeout = timeout;
    this.#audience = audience;
  }

  get active() {
    return this.#keys[""].size + this.#keys.s.size > 0;
  }

  get #timeLeft() {
    return this.#servedAt + this.#timeout - performance.now();
  }

  get #patience() {
    return this.#failures === 0 ? PATIENCE : Math.min(PATIENCE, Math.max(this.#timeLeft, LEAST_PATIENCE));
  }

  /** Answers a command that subscribes or unsubscribes, or a PING. @param {Command} command */
  async run(command) {
    const name = nameOf(command);
    if (name === "ping") return this.#pong(command[1]);
    await this.#cutIn(() => (name.endsWith("unsubscribe") ? this.#unsubscribe(name, command.slice(1)) : this.#subscribe(name, command.slice(1))));
    if (!this.#listening) this.#listen().catch(this.#audience.fail);
  }

  /** Ends every subscription without a word. */
  reset() {
    return this.#cutIn(async () => {
      this.#keys = { "": new Set(), s: new Set() };
      this.#link.drop();
    });
  }

  /** @param {() => Promise<void>} work */
  async #cutIn(work) {
    this.#wanted = true;
    if (this.#idle) this.#link.wire?.interrupt();
    await this.#inTurn(work);
    this.#wanted = false;
  }

  /** @param {() => Promise<void>} work */
  #inTurn(work) {
    return (this.#turn = this.#turn.then(work).then(() => this.#tellNews()));
  }

  #tellNews() {
    for (const push of this.#news.splice(0)) {
      this.#audience.tell(this.#greeting.resp3 ? push : Buffer.concat([Buffer.from("*"), push.subarray(1)]));
    }
  }

  /** @param {string} name @param {string[]} keys */
  async #subscribe(name, keys) {
    const held = this.#keys[name.replace("subscribe", "")];
    if (!this.active) this.#servedAt = performance.now();
    const refusal = await this.#try([name, ...keys]);
    if (refusal) this.#audience.tell(errorReply(masked(refusal)));
    else for (const key of keys) this.#confirm(name, key, held.add(key).size);
  }

  /** @param {string} name @param {string[]} keys */
  async #unsubscribe(name, keys) {
    const family = this.#keys[name.replace("unsubscribe", "")];
    const [held, counted] = [family ?? new Set(), family ?? this.#keys[""]]; // there are no patterns
    if (held.size > 0 && this.#link.wire) await this.#try([name, ...keys]);
    this.#tellNews();
    if (keys.length + held.size === 0) this.#confirm(name, undefined, counted.size);
    for (const key of keys.length > 0 ? keys : [...held]) {
      held.delete(key);
      this.#unseen.delete(key);
      this.#confirm(name, key, counted.size);
    }
    if (!this.active) {
      this.#link.drop();
      this.#failures = 0;
    }
  }

  /** @param {string} name @param {string | undefined} key @param {number} count */
  #confirm(name, key, count) {
    const [start, none] = this.#greeting.resp3 ? [">", "_\r\n"] : ["*", "$-1\r\n"];
    this.#say(`${start}3\r\n${bulk(name)}${key === undefined ? none : bulk(key)}:${count}\r\n`);
  }

  /** @param {string | undefined} echo */
  #pong(echo) {
    if (this.#greeting.resp3) this.#say(echo === undefined ? "+PONG\r\n" : bulk(echo));
    else this.#say(`*2\r\n${bulk("pong")}${bulk(echo ?? "")}`);
  }

  /** @param {string} reply */
  #say(reply) {
    this.#audience.tell(Buffer.from(reply, "latin1"));
  }

  async #listen() {
    this.#listening = true;
    while (this.active && !this.#link.closed) {
      await this.#inTurn(() => this.#step());
      if (!this.#link.wire) await sleep(Math.min(pauseAfter(this.#failures), Math.max(this.#timeLeft, 0)));
    }
    this.#listening = false;
  }

  async #step() {
    if (this.#wanted || !this.active) return;
    try {
      if (!this.#link.wire) await this.#connect();
      else if ((!(await this.#hear()) || performance.now() >= this.#due) && !this.#wanted) await this.#probe();
    } catch (error) {
      const trouble = this.#fail(error);
      if ((this.#failures > 1 && this.#timeLeft <= 0) || this.#link.loginRefused) {
        this.#servedAt = performance.now();
        this.#audience.fail(new Error(trouble));
      }
    }
  }

  async #hear() {
    this.#idle = true;
    try {
      this.#note((await this.#link.receive(1, Math.max(this.#due - performance.now(), 1)))[0]);
      return true;
    } catch (error) {
      if (error instanceof Silence) return false;
      throw error;
    } finally {
      this.#idle = false;
    }
  }

  /** @param {Buffer} push */
  #note(push) {
    if (!MESSAGE.test(push.toString("latin1", 0, 20))) return;
    this.#news.push(push);
    // Other keys' changes must not put the probe off.
    if (this.#unseen.size === 0 || this.#unseen.delete(wordsOf(push)[1])) this.#succeed();
  }

  /** A node may read some keys and not others. It then closes the connection, and must not count as having served. */
  #succeed() {
    this.#due = performance.now() + PROBE_AFTER;
    if (this.#unseen.size > 0) return;
    this.#link.worked();
    [this.#failures, this.#servedAt] = [0, performance.now()];
  }

  /** @param {unknown} error */
  #fail(error) {
    // A process that was kept from listening has lost no time.
    if (this.#failures++ === 0) this.#servedAt = Math.max(this.#servedAt, performance.now() - PROBE_AFTER - PATIENCE);
    return this.#link.broke(error);
  }

  /** Gives a node's refusal. If none answers, the next one will be asked for whatever is subscribed by then. @param {Command} command */
  async #try(command) {
    try {
      if (!this.#link.wire) await this.#connect();
      return await this.#ask(command);
    } catch (error) {
      this.#fail(error);
      return "";
    }
  }

  async #connect() {
    await this.#link.ready(this.#patience);
    await this.#link.ask([["HELLO", "3"]], this.#patience);
    this.#due = performance.now() + (this.#failures > 0 ? 0 : PROBE_AFTER);
    this.#unseen = new Set([...this.#keys[""], ...this.#keys.s]);
    for (const [family, held] of Object.entries(this.#keys)) {
      for (const keys = [...held]; keys.length > 0; ) {
        const refusal = await this.#ask([`${family}subscribe`, ...keys.splice(0, KEYS_PER_COMMAND)]);
        if (refusal) throw new Error(refusal);
      }
    }
  }

  async #probe() {
    const [key] = [this.#unseen, this.#keys[""]].find((keys) => keys.size > 0) ?? this.#keys.s;
    const refusal = await this.#ask(["EXISTS", key]);
    if (refusal && !["TRYAGAIN", "NOPERM"].includes(codeOf(refusal))) throw new Silence(refusal); // as with silence, the node is to blame
    this.#succeed();
  }

  /** Gives the command's error, if any. The PING marks the end of its replies. @param {Command} command */
  async #ask(command) {
    this.#link.send([command, ["PING"]]);
    for (let refusal = ""; ; ) {
      const [reply] = await this.#link.receive(1, this.#patience);
      refusal ||= errorOf(reply);
      if (codeOf(refusal) === "NOAUTH") this.#link.drop(); // which the PING gets too
      if (!this.#link.wire || reply.toString("latin1", 0, 5) === "+PONG") return refusal;
      this.#note(reply);
    }
  }
}
