import { Scripts } from "./commands.js";

/** How long a node that failed is left alone, and how often the list of nodes is read. */
const [AVOID_MS, LIST_MS] = [5000, 60_000];

/**
 * @typedef {object} Settings
 * @property {number} [timeout] Milliseconds after which a command gets no further attempt. The default is the client's own, or 5,000.
 * @property {string[]} [nodes] More addresses, as host:port, for when the client's own is down from the start.
 * @property {boolean} [discover] If false, no address is learned from the cluster.
 */

/** @typedef {{ host: string, port: number } | null | undefined} Mapped */
/** @typedef {Record<string, Mapped> | ((address: string) => Mapped)} AddressMap */

/** What all the connections of one client know about the cluster. */
export class Nodes {
  scripts = new Scripts();
  /** @type {string[]} */
  #listed = [];
  #listedAt = -Infinity;
  /** @type {Map<string, number>} */
  #avoidUntil = new Map();
  /** @type {Set<string>} */
  #reached = new Set();
  #cluster = "";
  #discover;
  #map;

  /** @param {Settings} settings @param {number} [clientTimeout] @param {AddressMap} [map] */
  constructor({ timeout, nodes = [], discover = true }, clientTimeout, map) {
    timeout ??= clientTimeout || 5000;
    if (!(timeout > 0 && timeout < 2 ** 30)) throw new RangeError(`timeout must be a positive number of milliseconds, not ${timeout}`);
    const bad = nodes.find((address) => !/^.+:\d{1,5}$/.test(address));
    if (bad !== undefined) throw new TypeError(`a node's address must be host:port, not "${bad}"`);
    this.timeout = timeout;
    this.seeds = new Set(nodes);
    this.#discover = discover;
    this.#map = map;
  }

  get all() {
    return [...new Set([...this.seeds, ...this.#listed])];
  }

  /**
   * Gives the node to use. When a failed home is due for another try, only one connection makes it.
   * @param {string} home the node that the client asked for
   * @param {string | undefined} current
   */
  choose(home, current) {
    const now = performance.now();
    /** @param {string} address */
    const until = (address) => this.#avoidUntil.get(address) ?? 0;
    if (until(home) <= now) {
      if (this.#avoidUntil.has(home)) this.failed(home);
      return home;
    }
    if (current !== undefined && until(current) <= now) return current;
    const good = this.all.filter((address) => until(address) <= now);
    return good[Math.floor(Math.random() * good.length)] ?? current ?? this.all.reduce((a, b) => (until(a) <= until(b) ? a : b));
  }

  /** @param {string} address */
  failed(address) {
    this.#avoidUntil.set(address, performance.now() + AVOID_MS);
  }

  /** @param {string} address */
  answered(address) {
    this.#avoidUntil.delete(address);
    this.#reached.add(address);
  }

  /** The cluster's own addresses may lie behind a balancer, until one has answered. @param {string} address */
  isReachable(address) {
    return this.seeds.has(address) || this.#reached.has(address);
  }

  /** Tells whether an id is that of the cluster that was reached first. @param {string} id */
  isOurs(id) {
    this.#cluster ||= id;
    return id === this.#cluster;
  }

  get stale() {
    return this.#discover && performance.now() - this.#listedAt > LIST_MS;
  }

  /** @param {string} reply to CLUSTER NODES, which may be an error */
  learn(reply) {
    const listed = [...reply.matchAll(/ (\S+:\d+)@/g)].map(([, address]) => {
      const mapped = typeof this.#map === "function" ? this.#map(address) : this.#map?.[address];
      return mapped ? `${mapped.host}:${mapped.port}` : address;
    });
    if (listed.length > 0) this.#listed = listed;
    this.#listedAt = performance.now();
  }
}
