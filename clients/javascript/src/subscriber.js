"use strict";

const { setImmediate, setTimeout: sleep } = require("node:timers/promises");
const { nameOf } = require("./commands.js");
const { codeOf, masked } = require("./errors.js");
const { pauseAfter } = require("./link.js");
const { bulk, errorOf, errorReply, wordsOf } = require("./resp.js");
const { Streams } = require("./streams.js");
const { Silence } = require("./wire.js");

/** @import { Greeting } from "./greeting.js" */
/** @import { Link } from "./link.js" */
/** @import { Mirrors } from "./mirrors.js" */
/** @import { Command } from "./resp.js" */
/** @typedef {{ tell: (replies: Buffer) => void, fail: (error: Error) => void }} Audience */

/** After so long without a message the node must read a key. One that is cut off cannot, though it answers PING, confirms and refuses. */
const PROBE_AFTER = 750;
const PATIENCE = 1000;
/** For a node that is tried at the end of the timeout. */
const LEAST_PATIENCE = 500;
/** For a node that is silent while no other answers. A command may be waiting for its turn. */
const MOST_PATIENCE = 4000;
const KEYS_PER_COMMAND = 1000;
/** For room for more keys. */
const NODES_ASKED = 3;
/** The refusals that every node would give. */
const LASTING = ["ERR", "NOPERM"];
/** The refusal that another node may not give. */
const NO_ROOM = "TRYAGAIN";
/** It comes each second from a node that is reading a prefix. */
const LISTING = Buffer.from(">1\r\n$7\r\nlisting\r\n");
const PUSH = /^>3\r\n\$\d+\r\n(s?)(message|subscribe)\r\n/;

/**
 * Keeps one connection's subscriptions on a node that can read their keys, so that silence means no change.
 * Its link speaks RESP3, where a subscriber may read. The client's confirmations are made here, once a node has given its own or an outage has been reported.
 */
class Subscriber {
  /** By the prefix of their commands. @type {Record<string, Set<string>>} */
  #keys = { "": new Set(), s: new Set(), p: new Set() };
  /** The keys whose state the present node has yet to give, oldest first. @type {Set<string>} */
  #unseen = new Set();
  /** The newest message, by family and key. @type {Map<string, { family: string, key: string, version: number, push: Buffer }>} */
  #news = new Map();
  /** The version that the caller has, by family and key. @type {Map<string, number>} */
  #told = new Map();
  #mirrors;
  #streams = new Streams();
  /** When to probe. */
  #due = 0;
  #failures = 0;
  /** The opening of the link that has the subscriptions. */
  #opening = 0;
  /** When silence last meant no change, or the caller was told otherwise. */
  #servedAt = 0;
  /** Whether it was the latter. */
  #warned = false;
  /** For how long the last silence was put up with. */
  #heardOut = 0;
  /** Commands and listening take turns on the link. */
  #turn = Promise.resolve();
  #listening = false;
  #retired = false;
  /** Whether the turn is spent waiting for a message, and whether a command wants it. */
  #idle = false;
  #wanted = false;
  #link;
  #greeting;
  #timeout;
  #audience;

  /** @param {Link} link @param {Greeting} greeting @param {number} timeout @param {Mirrors} mirrors @param {Audience} audience */
  constructor(link, greeting, timeout, mirrors, audience) {
    this.#mirrors = mirrors;
    this.#link = link;
    this.#greeting = greeting;
    this.#timeout = timeout;
    this.#audience = audience;
  }

  get active() {
    return this.#count("") + this.#count("s") > 0;
  }

  /** As a family's confirmations have it. @param {string} family */
  #count(family) {
    return family === "s" ? this.#keys.s.size : this.#keys[""].size + this.#keys.p.size;
  }

  get #connected() {
    return this.#link.wire !== undefined && this.#link.openings === this.#opening;
  }

  get #timeLeft() {
    return this.#servedAt + this.#timeout - performance.now();
  }

  get #patience() {
    return this.#failures === 0 ? PATIENCE : Math.min(PATIENCE, Math.max(this.#timeLeft, LEAST_PATIENCE));
  }

  /** Answers a command that subscribes or unsubscribes, or a PING. @param {Command} command @param {number} arrived */
  async run(command, arrived) {
    const name = nameOf(command);
    if (name === "ping") return this.#cutIn(() => this.#ping(command[1]));
    await this.#cutIn(() => (name.endsWith("unsubscribe") ? this.#unsubscribe(name, command.slice(1), arrived) : this.#subscribe(name, command.slice(1))));
    if (!this.#listening) this.#listen().catch(this.#audience.fail);
  }

  /** Leaves what the caller has to the client's next socket, which may be telling newer states already. Commands are still answered. */
  retire() {
    if (!this.#retired) this.#mirrors.bequeath();
    this.#retired = true;
  }

  /** Ends every subscription without a word. */
  reset() {
    return this.#cutIn(async () => {
      for (const pattern of this.#keys.p) this.#mirrors.forget(pattern);
      this.#keys = { "": new Set(), s: new Set(), p: new Set() };
      this.#told.clear();
      this.#streams = new Streams();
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

  /** Leaves out what the caller has already, or has not subscribed to. */
  #tellNews() {
    if (this.#retired) return;
    for (const [channel, { family, key, version, push }] of this.#news) {
      this.#news.delete(channel);
      if (!this.#keys[family].has(key) || this.#told.get(channel) === version) continue;
      this.#told.set(channel, version);
      this.#tellPush(push);
    }
    for (const push of this.#mirrors.take(this.#keys.p)) this.#tellPush(push);
    for (const { family, name, push } of this.#streams.take()) {
      if (!this.#keys[family].has(name)) continue;
      if (push) this.#tellPush(push);
      else this.#audience.fail(new Error(`ERR messages of the channel were missed: ${Buffer.from(name, "latin1")}`));
    }
  }

  /** @param {Buffer} push */
  #tellPush(push) {
    this.#audience.tell(this.#greeting.resp3 ? push : Buffer.concat([Buffer.from("*"), push.subarray(1)]));
  }

  /** @param {string} name @param {string[]} keys */
  async #subscribe(name, keys) {
    const family = name.replace("subscribe", "");
    if (!this.active) this.#servedAt = performance.now();
    const { refusal, outage } = await this.#try(family, keys);
    if (refusal) return this.#audience.tell(errorReply(masked(refusal)));
    // A library forgets a subscription that gets an error, and nobody awaits one that it restores. So an outage's error is emitted instead.
    if (outage) {
      this.#link.drop(); // so that the next node is asked for them
      if (!this.#warned) this.#audience.fail(new Error(outage));
    }
    for (const key of keys) {
      this.#told.delete(`${family} ${key}`);
      if (family === "p") this.#mirrors.tellAgain(key);
      else if (outage) this.#streams.promise(family, key);
      this.#keys[family].add(key);
      this.#confirm(name, key, this.#count(family));
    }
  }

  /** @param {string} name @param {string[]} keys @param {number} arrived */
  async #unsubscribe(name, keys, arrived) {
    const family = name.replace("unsubscribe", "");
    const held = this.#keys[family];
    const channels = (keys.length > 0 ? keys : [...held]).filter((key) => this.#streams.mayBeChannel(family, key));
    const leave = async () => {
      if (!this.#connected) await this.#connect();
      await this.#request(name, keys);
    };
    const timedOut = this.#warned && !this.#connected && this.#servedAt > arrived; // while it waited behind another
    // Only a node can tell that a channel has no more messages from before the end.
    if (channels.length > 0 && (timedOut || (await this.#insist(leave)))) for (const key of channels) this.#streams.miss(family, key);
    else if (channels.length === 0 && held.size > 0 && this.#connected) await leave().catch((error) => this.#fail(error));
    this.#tellNews();
    if (keys.length + held.size === 0) this.#confirm(name, undefined, this.#count(family));
    for (const key of keys.length > 0 ? keys : [...held]) {
      this.#forget(family, key);
      this.#confirm(name, key, this.#count(family));
    }
  }

  /** @param {string} family @param {string} key */
  #forget(family, key) {
    this.#keys[family].delete(key);
    if (family === "p") this.#mirrors.forget(key);
    this.#unseen.delete(key);
    this.#streams.forget(family, key);
    this.#told.delete(`${family} ${key}`);
    if (!this.active) {
      this.#link.drop();
      this.#failures = 0;
    }
  }

  /** Its reply marks the end of every listing, so a node that has all the subscriptions must answer first. @param {string | undefined} echo */
  async #ping(echo) {
    const trouble = await this.#insist(() => (this.#connected ? this.#probe() : this.#connect()));
    this.#tellNews();
    if (trouble) this.#audience.tell(errorReply(masked(trouble)));
    else this.#pong(echo);
  }

  /** Tries one node after another, and gives the last trouble if the time is up. @param {() => Promise<void>} work */
  async #insist(work) {
    for (const deadline = performance.now() + this.#timeout; ; await this.#pause()) {
      const late = performance.now() > deadline;
      try {
        await work();
        return "";
      } catch (error) {
        const trouble = this.#fail(error);
        if (this.#report(trouble) || late || this.#link.closed) return trouble;
      }
    }
  }

  #pause() {
    return sleep(this.#link.wire ? 0 : Math.min(pauseAfter(this.#failures), Math.max(this.#timeLeft, 0)));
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
      if (!this.#link.wire) await this.#pause();
    }
    this.#listening = false;
  }

  async #step() {
    if (this.#wanted || !this.active) return;
    try {
      if (!this.#connected) await this.#connect();
      else if ((!(await this.#hear()) || performance.now() >= this.#due) && !this.#wanted) await this.#probe();
    } catch (error) {
      this.#report(this.#fail(error));
    }
  }

  /** Has the client emit an error if its time is up, and tells whether it is. @param {string} trouble */
  #report(trouble) {
    if ((this.#failures === 1 || this.#timeLeft > 0) && !this.#link.loginRefused) return false;
    [this.#servedAt, this.#warned] = [performance.now(), true];
    this.#told.clear();
    for (const pattern of this.#keys.p) this.#mirrors.tellAgain(pattern);
    this.#audience.fail(new Error(trouble));
    return true;
  }

  async #hear() {
    this.#link.refreshList();
    this.#idle = true;
    try {
      this.#note((await this.#link.receive(1, Math.max(this.#due - performance.now(), 1)))[0]);
      await setImmediate(); // for all that has piled up in the socket behind a slow handler
      for (let push; (push = this.#link.next()); ) this.#note(push);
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
    if (this.#mirrors.note(push) && this.#unseen.size === 0) this.#succeed();
    const [, family, kind] = PUSH.exec(push.toString("latin1", 0, 24)) ?? [];
    // What came before a confirmation is older than the state that must follow ours.
    if (kind === "subscribe") this.#news.delete(`${family} ${wordsOf(push.subarray(0, push.lastIndexOf(":")))[1]}`);
    if (kind !== "message") return;
    const [, key, state] = wordsOf(push);
    if (!this.#streams.note(family, key, state)) {
      this.#news.set(`${family} ${key}`, { family, key, version: Number(/^\d+ /.exec(state)?.[0] ?? 0), push });
    }
    this.#see(key);
  }

  /** @param {string} key */
  #see(key) {
    this.#unseen.delete(key);
    if (this.#unseen.size === 0) this.#succeed(); // other keys must not put the probe off
  }

  /** A node may read some keys and not others. It then closes the connection, and must not count as having served. */
  #succeed() {
    this.#due = performance.now() + PROBE_AFTER;
    if (this.#unseen.size > 0) return;
    this.#link.worked();
    [this.#failures, this.#servedAt, this.#warned] = [0, performance.now(), false];
  }

  /** @param {unknown} error */
  #fail(error) {
    // A process that was kept from listening has lost no time.
    if (this.#failures++ === 0) this.#servedAt = Math.max(this.#servedAt, performance.now() - PROBE_AFTER - Math.max(PATIENCE, this.#heardOut));
    this.#news.clear(); // they may be old by the time they are told, and the next node gives every state
    this.#mirrors.lose();
    return this.#link.broke(error);
  }

  /**
   * Gives a refusal, and then has none of the keys. Or it gives the outage for which no node has taken them in time.
   * If it could crowd out other keys, only a few nodes are asked for room.
   * @param {string} family @param {string[]} keys
   */
  async #try(family, keys) {
    const added = keys.filter((key) => !this.#keys[family].has(key));
    let [refusal, asked] = ["", 0];
    const trouble = await this.#insist(async () => {
      if (!this.#connected) await this.#connect();
      for (const key of added) this.#unseen.add(key);
      refusal = await this.#request(`${family}subscribe`, keys);
      if (codeOf(refusal) === NO_ROOM && (++asked < NODES_ASKED || !this.active)) throw new Silence(refusal);
    });
    if (trouble && !this.#link.loginRefused && !this.#link.closed) return { outage: trouble };
    refusal = trouble || refusal;
    if (refusal) for (const key of added) this.#unseen.delete(key);
    if (refusal && keys.length > KEYS_PER_COMMAND) this.#link.drop(); // the node may have taken some
    return { refusal };
  }

  async #connect() {
    await this.#hearingOut(() => this.#link.ready(this.#patience));
    this.#opening = this.#link.openings;
    this.#link.send([["HELLO", "3"], ...this.#streams.resumptions()]); // whose replies go with the next command's
    this.#due = performance.now() + (this.#failures > 0 ? 0 : PROBE_AFTER);
    this.#unseen = new Set(Object.values(this.#keys).flatMap((held) => [...held]));
    for (const [family, held] of Object.entries(this.#keys)) {
      const refusal = held.size > 0 && (await this.#request(`${family}subscribe`, [...held]));
      if (refusal) await this.#sift(family, refusal);
    }
  }

  /** Ends only the subscriptions that are refused for good. @param {string} family @param {string} refusal that of them all */
  async #sift(family, refusal) {
    if (!LASTING.includes(codeOf(refusal))) throw new Silence(refusal); // as with silence, the node is to blame
    for (const key of [...this.#keys[family]]) {
      const own = await this.#ask([`${family}subscribe`, key]);
      if (!own) continue;
      if (!LASTING.includes(codeOf(own))) throw new Silence(own);
      this.#forget(family, key);
      this.#audience.fail(new Error(`${own} (not subscribed: ${Buffer.from(key, "latin1")})`));
    }
  }

  async #probe() {
    const [key] = [this.#unseen, this.#keys[""], this.#keys.s].find((keys) => keys.size > 0) ?? this.#keys.p;
    let refusal = await this.#ask(["EXISTS", key]);
    if (["TRYAGAIN", "NOPERM"].includes(codeOf(refusal))) refusal = await this.#subscribeAgain(key);
    if (refusal) throw new Silence(refusal);
    this.#succeed();
  }

  /** Has the node give a key's state, or tells why not. Unlike EXISTS, this needs no other right, but has the value sent. @param {string} key */
  async #subscribeAgain(key) {
    // For a prefix that would be every value, so the node is left to close by itself.
    if (!this.#keys[""].has(key) && !this.#keys.s.has(key)) return "";
    this.#unseen.add(key);
    const refusal = await this.#ask([this.#keys[""].has(key) ? "subscribe" : "ssubscribe", key]);
    for (let until = performance.now() + this.#patience; !refusal && this.#unseen.has(key); ) {
      if (performance.now() > until) return "the node gave no state of a key";
      const owed = this.#unseen.size;
      this.#note(await this.#receive());
      if (this.#unseen.size < owed) until = performance.now() + this.#patience;
    }
    return refusal;
  }

  /** Sends a command on any number of keys, and gives the first refusal. @param {string} name @param {string[]} keys */
  async #request(name, keys) {
    for (let at = 0; at < Math.max(keys.length, 1); at += KEYS_PER_COMMAND) {
      const refusal = await this.#ask([name, ...keys.slice(at, at + KEYS_PER_COMMAND)]);
      if (refusal) return refusal;
    }
    return "";
  }

  /**
   * Gives the command's error, if any. The PING marks the end of its replies.
   * An outage is no refusal but the node's failure: it says CLUSTERDOWN, or closes the connection after its error.
   * @param {Command} command
   */
  async #ask(command) {
    this.#link.send([command, ["PING"]]);
    const began = performance.now();
    for (let refusal = ""; ; ) {
      // A node is silent while it reads a whole prefix.
      const reply = await this.#receive(command[0] === "psubscribe" ? MOST_PATIENCE : this.#patience).catch((error) => {
        throw refusal ? new Silence(refusal) : error;
      });
      if (reply.equals(LISTING)) this.#bearListing(began);
      refusal ||= errorOf(reply);
      if (codeOf(refusal) === "CLUSTERDOWN") throw new Silence(refusal);
      if (codeOf(refusal) === "NOAUTH") this.#link.drop(); // which the PING gets too
      if (!this.#link.wire || reply.toString("latin1", 0, 5) === "+PONG") {
        if (!refusal) for (const pattern of this.#mirrors.endListings()) this.#see(pattern);
        return refusal;
      }
      this.#note(reply);
    }
  }

  /** Keeps the caller current while a node reads a prefix, or has it told that it is not. The next try is then heard out. @param {number} began */
  #bearListing(began) {
    // With more patterns than one command takes, telling would forget those of the earlier ones.
    const onlyAdds = this.#unseen.size <= KEYS_PER_COMMAND && ![...this.#keys.p].some((pattern) => this.#unseen.has(pattern));
    if (onlyAdds) return this.#tellNews();
    if (performance.now() < began + MOST_PATIENCE) return;
    if (this.active && this.#timeLeft <= 0 && !this.#warned) throw new Silence("the prefix is still being read");
  }

  async #receive(patience = this.#patience) {
    return (await this.#hearingOut(() => this.#link.receive(1, patience)))[0];
  }

  /** Has the link leave a silent node only for one that answers, while there is time. @template T @param {() => Promise<T>} work */
  async #hearingOut(work) {
    const began = performance.now();
    this.#link.hearUntil = Math.max(began + Math.min(this.#timeLeft - LEAST_PATIENCE, MOST_PATIENCE), 0);
    try {
      return await work();
    } finally {
      this.#heardOut = Math.min(performance.now(), this.#link.hearUntil) - began;
      this.#link.hearUntil = 0;
    }
  }
}

exports.Subscriber = Subscriber;
