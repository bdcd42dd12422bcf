"use strict";

const { bulk, wordsOf } = require("./resp.js");

const CONFIRMATION = ">3\r\n$10\r\npsubscribe\r\n";
const MESSAGE = ">4\r\n$8\r\npmessage\r\n";

/**
 * @typedef {object} Mirror
 * @property {Map<string, number>} told The versions of the keys that the caller takes to exist. One is negative if it must be told again.
 * @property {Map<string, { version: number, push: Buffer }>} news The newest message, with the version 0 for a deletion.
 * @property {Set<string>} [listed] The keys of a listing that is under way.
 */

/**
 * What a subscriber knows of the keys with each prefix. A node lists them all after each confirmation.
 * Those that it leaves out have been deleted meanwhile, so their messages are made here.
 */
class Mirrors {
  /** @type {Map<string, Mirror>} */
  #byPattern = new Map();
  /** What the client's sockets have told it. */
  inherited;

  /** @param {Map<string, Mirror["told"]>} inherited */
  constructor(inherited) {
    this.inherited = inherited;
  }

  /** Leaves what the caller has to the client's next socket. Nothing that is taken later reaches the caller. */
  bequeath() {
    for (const [pattern, { told }] of this.#byPattern) this.inherited.set(pattern, new Map(told));
    this.inherited = new Map();
  }

  /** Starts a new one from what earlier sockets have told. @param {string} pattern */
  #mirrorOf(pattern) {
    const mirror = this.#byPattern.get(pattern) ?? { told: new Map(this.inherited.get(pattern)), news: new Map() };
    this.#byPattern.set(pattern, mirror);
    return mirror;
  }

  /** Is for a pattern whose subscription has ended. @param {string} pattern */
  forget(pattern) {
    for (const all of [this.#byPattern, this.inherited]) all.delete(pattern);
  }

  /** Tells whether the push is a message for a pattern. @param {Buffer} push */
  note(push) {
    const start = push.toString("latin1", 0, CONFIRMATION.length);
    if (start === CONFIRMATION) {
      const [, pattern] = wordsOf(push.subarray(0, push.lastIndexOf(":")));
      this.#byPattern.set(pattern, { told: this.#mirrorOf(pattern).told, news: new Map(), listed: new Set() });
    }
    if (!start.startsWith(MESSAGE)) return false;
    const [, pattern, key, state] = wordsOf(push);
    const mirror = this.#byPattern.get(pattern);
    const version = Number(/^\d+ /.exec(state)?.[0] ?? 0);
    const name = Buffer.from(key, "latin1").toString("latin1"); // a slice would keep the value alive
    mirror?.listed?.add(name);
    if (version > 0 || mirror?.told.has(name)) mirror?.news.set(name, { version, push });
    else mirror?.news.delete(name);
    return true;
  }

  /** Gives the patterns that were being listed. A deletion takes a version, so it has at least the next. */
  *endListings() {
    for (const [pattern, mirror] of this.#byPattern) {
      if (!mirror.listed) continue;
      for (const [key, version] of mirror.told) {
        if (mirror.listed.has(key)) continue;
        const push = Buffer.from(MESSAGE + bulk(pattern) + bulk(key) + bulk(String(Math.abs(version) + 1)), "latin1");
        mirror.news.set(key, { version: 0, push });
      }
      delete mirror.listed;
      yield pattern;
    }
  }

  /** Drops what came on a connection that has failed. */
  lose() {
    for (const [pattern, { told }] of this.#byPattern) this.#byPattern.set(pattern, { told, news: new Map() });
  }

  /** Has the next state of each key passed on, even if the caller has it. @param {string} pattern */
  tellAgain(pattern) {
    const { told } = this.#mirrorOf(pattern);
    told.forEach((version, key) => told.set(key, -Math.abs(version)));
  }

  /** Leaves out what the caller has already, and forgets the patterns that it has not subscribed to. @param {Set<string>} subscribed */
  *take(subscribed) {
    for (const [pattern, { told, news }] of this.#byPattern) {
      if (!subscribed.has(pattern)) {
        this.#byPattern.delete(pattern); // What it has inherited stays, since it may still be being restored.
        continue;
      }
      this.inherited.set(pattern, told); // The next socket may open before this one has closed.
      for (const [key, { version, push }] of news) {
        const isNews = told.get(key) !== version;
        news.delete(key);
        if (version > 0) told.set(key, version);
        else told.delete(key);
        if (isNews) yield push;
      }
    }
  }
}

exports.Mirrors = Mirrors;
