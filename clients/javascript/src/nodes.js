"use strict";

const { Catalog } = require("./catalog.js");
const { Scripts } = require("./commands.js");

/** How long a node that failed is left alone. */
const AVOID_MS = 5000;
/** The list of nodes must be read before all of them have moved. A longer one costs more, and takes longer to go out of date. */
const [LIST_MS_PER_NODE, MOST_LIST_MS] = [250, 60_000];
/** The least time between two scouts to one address. */
const VISIT_MS = 500;

/** @typedef {{ host: string, port: number } | null | undefined} Mapped */
/** @typedef {Record<string, Mapped> | ((address: string) => Mapped)} AddressMap */

/** What the connections to one address know about its cluster. */
class Nodes {
  scripts = new Scripts();
  catalog = new Catalog();
  /** The id of the cluster that was reached first. */
  cluster = "";
  /** Whether it has given that id without one. A node that then asks may be another cluster's. */
  needsNoLogin = false;
  /** How long the last dial took. */
  dialTime = 0;
  /** @type {string[]} */
  #listed = [];
  #listedAt = -Infinity;
  /** @type {Map<string, number>} */
  #avoidUntil = new Map();
  /** @type {Set<string>} */
  #reached = new Set();
  /** What the node at an address last called itself. @type {Map<string, string>} */
  #listedAs = new Map();
  /** By address, a scout's visit that is to come. @type {Map<string, () => void>} */
  #doubts = new Map();
  /** @type {Map<string, number>} */
  #visitAfter = new Map();
  #siblings;
  #discover;
  #map;

  /**
   * @param {string[]} seeds @param {boolean} discover @param {AddressMap | undefined} map
   * @param {() => Iterable<string>} siblings may be of the same cluster, which can be checked once its id is known
   */
  constructor(seeds, discover, map, siblings) {
    this.seeds = new Set(seeds);
    this.#discover = discover;
    this.#map = map;
    this.#siblings = siblings;
  }

  get all() {
    return [...new Set([...this.seeds, ...this.#listed, ...(this.cluster ? this.#siblings() : [])])];
  }

  /**
   * Gives the node to use. Once home has failed, it is the last resort until it has answered.
   * @param {string} home the node that the client asked for
   * @param {string | undefined} current
   */
  choose(home, current) {
    if (!this.#avoidUntil.has(home)) return home;
    const now = performance.now();
    if (current !== undefined && current !== home && this.#until(current) <= now) return current;
    return this.another(home) ?? current ?? this.all.reduce((a, b) => (this.#until(a) <= this.#until(b) ? a : b));
  }

  /** @param {string} address */
  #until(address) {
    return this.#avoidUntil.get(address) ?? 0;
  }

  /** Gives an address but home that has not failed lately. Those that have failed take turns. @param {string} home @returns {string | undefined} */
  another(home) {
    const others = this.all.filter((address) => address !== home);
    const first = Math.min(performance.now(), ...others.map((address) => this.#until(address)));
    const good = others.filter((address) => this.#until(address) === first);
    return good[Math.floor(Math.random() * good.length)];
  }

  /** @param {string} address */
  failed(address) {
    const until = performance.now() + AVOID_MS;
    this.#avoidUntil.set(address, until).set(this.#listedAs.get(address) ?? address, until);
  }

  /** Tells one caller that a failed home should have another try. @param {string} home */
  isDue(home) {
    const due = (this.#avoidUntil.get(home) ?? Infinity) <= performance.now();
    if (due) this.failed(home);
    return due;
  }

  /** @param {string} address @param {() => void} visit */
  doubt(address, visit) {
    if (!this.#doubts.has(address)) this.#doubts.set(address, visit);
  }

  startVisits() {
    for (const [address, visit] of this.#doubts) {
      if ((this.#visitAfter.get(address) ?? 0) > performance.now()) continue;
      this.#doubts.delete(address);
      this.#visitAfter.set(address, performance.now() + VISIT_MS);
      visit();
    }
  }

  /** @param {string} address */
  answered(address) {
    this.#avoidUntil.delete(address);
    this.#reached.add(address);
  }

  /** The cluster's own addresses may lie behind a balancer, until one has answered. @param {string} address */
  isReachable(address) {
    return this.seeds.has(address) || this.#reached.has(address) || [...this.#siblings()].includes(address);
  }

  /** @param {string} address */
  mayBeBalancer(address) {
    return !this.#listed.includes(address);
  }

  /** Tells whether an id is that of the cluster that was reached first. @param {string} id */
  isOurs(id) {
    this.cluster ||= id;
    return id === this.cluster;
  }

  get stale() {
    const lasts = Math.min(this.#listed.length * LIST_MS_PER_NODE || Infinity, MOST_LIST_MS);
    return this.#discover && performance.now() - this.#listedAt > lasts;
  }

  /** Notes that one connection is asking, so that no other need. */
  expectList() {
    this.#listedAt = performance.now();
  }

  /** @param {string} reply to CLUSTER NODES, which may be an error @param {string} source */
  learn(reply, source) {
    const listed = [...reply.matchAll(/ (\S+:\d+)@\S* (myself)?/g)].map(([, text, myself]) => {
      const mapped = typeof this.#map === "function" ? this.#map(text) : this.#map?.[text];
      const address = mapped ? `${mapped.host}:${mapped.port}` : text;
      if (myself) this.#listedAs.set(source, address);
      return address;
    });
    if (listed.length > 0) this.#listed = listed;
    this.#listedAt = performance.now();
  }
}

exports.Nodes = Nodes;
