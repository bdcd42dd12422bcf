"use strict";

const { Nodes } = require("./nodes.js");

/** @import { AddressMap } from "./nodes.js" */
/**
 * @typedef {object} Settings
 * @property {number} [timeout] Milliseconds after which a command gets no further attempt. The default is the client's own, or 5,000.
 * @property {string[]} [nodes] More addresses, as host:port, for when the client's own is down from the start.
 * @property {boolean} [discover] If false, no address is learned from the cluster.
 */
/** @typedef {{ regridMap?: AddressMap }} Wrapped The map that was taken from the library, for when a copy of the options is wrapped again. */

/** What all the connections share that are made from one set of options. A duplicate of those may name another cluster. */
class Grid {
  /** By the address that the library dials. @type {Map<string, Nodes>} */
  #nodes = new Map();
  /** By the cluster's id. @type {Map<string, string>} */
  #entries = new Map();
  #map;

  /** @param {Settings} settings @param {boolean} isCluster @param {AddressMap} [map] */
  constructor(settings, isCluster, map) {
    const { timeout = 5000, nodes = [] } = settings;
    if (!(timeout > 0 && timeout < 2 ** 30)) throw new RangeError(`timeout must be a positive number of milliseconds, not ${timeout}`);
    const bad = nodes.find((address) => !/^.+:\d{1,5}$/.test(address));
    if (bad !== undefined) throw new TypeError(`a node's address must be host:port, not "${bad}"`);
    this.settings = settings;
    this.isCluster = isCluster;
    this.#map = map;
  }

  /** Gives the grid of a cluster client's duplicate that has addresses of its own. */
  elsewhere(map = this.#map) {
    return new Grid({ ...this.settings, nodes: [] }, true, map);
  }

  /** Gives what is known of the cluster at an address. The settings' nodes belong to the first address. @param {string} address */
  at(address) {
    const { nodes: seeds = [], discover = true } = this.settings;
    const siblings = () => (this.isCluster ? this.#nodes.keys() : []);
    const nodes = this.#nodes.get(address) ?? new Nodes(this.#nodes.size === 0 ? seeds : [], discover, this.#map, siblings);
    this.#nodes.set(address, nodes);
    return nodes;
  }

  /** Lets the addresses that a cluster client starts from stand in for each other. @param {string[]} addresses */
  join(addresses) {
    for (const { seeds } of addresses.map((address) => this.at(address))) for (const address of addresses) seeds.add(address);
  }

  /** Gives the address at which an address's cluster was reached first. @param {string} address */
  entry(address) {
    const { cluster } = this.at(address);
    const entry = (cluster && this.#entries.get(cluster)) || address;
    this.#entries.set(cluster, entry);
    return entry;
  }

  /** @param {number} [own] the client's timeout */
  timeoutFor(own) {
    return this.settings.timeout ?? (own || 5000);
  }
}

exports.Grid = Grid;
