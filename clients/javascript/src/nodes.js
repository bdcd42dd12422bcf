import { Scripts } from "./commands.js";

/** How long a node that failed is left alone, and how often the list of nodes is read. */
const [AVOID_MS, LIST_MS] = [5000, 60_000];

/** @typedef {{ host: string, port: number } | null | undefined} Mapped */
/** @typedef {Record<string, Mapped> | ((address: string) => Mapped)} AddressMap */

/** What the connections to one address know about its cluster. */
export class Nodes {
  scripts = new Scripts();
  /** The id of the cluster that was reached first. */
  cluster = "";
  /** How long the last dial took. */
  dialTime = 0;
  /** @type {string[]} */
  #listed = [];
  #listedAt = -Infinity;
  /** @type {Map<string, number>} */
  #avoidUntil = new Map();
  /** @type {Set<string>} */
  #reached = new Set();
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
    return this.seeds.has(address) || this.#reached.has(address) || [...this.#siblings()].includes(address);
  }

  /** Tells whether an id is that of the cluster that was reached first. @param {string} id */
  isOurs(id) {
    this.cluster ||= id;
    return id === this.cluster;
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
