import { GRID, gridOf, wrapMethod } from "./divert.js";
import { Nodes } from "./nodes.js";
import { Registers } from "./registers.js";

export { unknownId } from "./errors.js";
export { LeaseLost } from "./leases.js";

/** @import { Credentials } from "./greeting.js" */
/** @import { AddressMap, Settings } from "./nodes.js" */
/**
 * @typedef {object} ClientOptions
 * @property {{ socketTimeout?: number }} [socket]
 * @property {{ credentials?: () => Promise<Credentials> }} [credentialsProvider]
 */

/** RESP's type of a string, for node-redis's typeMapping. */
const BLOB_STRING = "$".charCodeAt(0);

/**
 * Gives options for `createClient` or `createCluster` with which every write runs once, through any node's failure.
 * @template {object} [Options={}]
 * @param {Options} [options]
 * @param {Settings} [settings]
 * @returns {Options}
 */
export function exactlyOnce(options, settings = {}) {
  const own = /** @type {ClientOptions & { defaults?: ClientOptions, nodeAddressMap?: AddressMap }} */ (options ?? {});
  const nodes = new Nodes(settings, (own.defaults ?? own).socket?.socketTimeout, own.nodeAddressMap);
  reachIntoDuplicates();
  return Object.assign({}, options, {
    socket: socketFor(own, nodes),
    defaults: { ...own.defaults, socket: socketFor(own.defaults ?? {}, nodes) },
  });
}

/** A duplicate's socket or defaults would replace ours. */
function reachIntoDuplicates() {
  wrapMethod(/\/@redis\/client\/dist\/lib\/client\/index\.js$/, "duplicate", (original, duplicate, overrides) => {
    const grid = gridOf(original.options?.socket);
    return duplicate(grid ? { ...overrides, socket: socketFor({ ...original.options, ...overrides }, grid.nodes) } : overrides);
  });
  wrapMethod(/\/@redis\/client\/dist\/lib\/cluster\/index\.js$/, "duplicate", (original, duplicate, overrides) => {
    const grid = overrides?.defaults && gridOf(original._options?.defaults?.socket);
    return duplicate(grid ? { ...overrides, defaults: { ...overrides.defaults, socket: socketFor(overrides.defaults, grid.nodes) } } : overrides);
  });
}

/**
 * node-redis has no option for a socket of one's own, but passes these on. A streaming provider sends its own AUTH.
 * @param {ClientOptions} options @param {Nodes} nodes
 */
function socketFor({ socket, credentialsProvider }, nodes) {
  return { ...socket, [GRID]: { nodes, provider: () => credentialsProvider?.credentials?.() } };
}

/**
 * Gives regrid's own commands on a client or a cluster, with its keyPrefix.
 * @param {{ sendCommand: Function, _keyPrefix?: string | Buffer }} client
 */
export function registers(client) {
  const options = { typeMapping: { [BLOB_STRING]: Buffer } };
  return new Registers(String(client._keyPrefix ?? ""), (key, command) =>
    "masters" in client ? client.sendCommand(key, false, command, options) : client.sendCommand(command, options),
  );
}
