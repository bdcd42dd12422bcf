"use strict";

const { connectFor, diversionOf, carryoverOf, GRID, LOST, versionOf, wrapMethod } = require("./divert.js");
const { unknownId } = require("./errors.js");
const { Grid } = require("./grid.js");
const { LeaseLost } = require("./leases.js");
const { keepListeners } = require("./listeners.js");
const { errorFor, ownIdOf } = require("./own-ids.js");
const { Registers } = require("./registers.js");
const { refuseRemains, refuseStockAt, take, watchAddress } = require("./unused.js");
const { needed, refuseUnsupported } = require("./versions.js");

/** @import { Credentials } from "./greeting.js" */
/** @import { Settings, Wrapped } from "./grid.js" */
/** @import { AddressMap } from "./nodes.js" */
/**
 * @typedef {object} ClientOptions
 * @property {string} [url]
 * @property {{ host?: string, port?: number, path?: string, localAddress?: string }} [socket]
 * @property {{ credentials?: () => Promise<Credentials> }} [credentialsProvider]
 * @property {{ rejectInFlight?: boolean }} [commandOptions]
 * @property {unknown} [sentinelRootNodes]
 */
/** @typedef {ClientOptions & { rootNodes?: ClientOptions[], defaults?: ClientOptions, nodeAddressMap?: AddressMap }} ClusterOptions */

const CLIENT = /\/@redis\/client\/dist\/lib\/client\/index\.js$/;
const CLUSTER = /\/@redis\/client\/dist\/lib\/cluster\/index\.js$/;
const POOL = /\/@redis\/client\/dist\/lib\/client\/pool\.js$/;
/** RESP's type of a string, for node-redis's typeMapping. */
const BLOB_STRING = "$".charCodeAt(0);

/**
 * Gives options for `createClient` or `createCluster` with which every write runs once, through any node's failure.
 * @template {object} [Options={}]
 * @param {Options} [options]
 * @param {Settings} [settings]
 * @returns {Options}
 */
function exactlyOnce(options, settings = {}) {
  reachIntoDuplicates();
  keepGuards();
  keepCommandsWhole();
  refuseUnsafeUse();
  keepListeners(CLIENT, (client) => diversionOf(client.options?.socket));
  keepListeners(CLUSTER, isOurCluster);
  keepInDoubt(CLIENT, (client) => diversionOf(client.options?.socket));
  keepInDoubt(CLUSTER, isOurCluster);
  keepInDoubt(POOL, () => true); // whose options are private. Only regrid has commands with ids.
  const own = /** @type {ClusterOptions & Wrapped} */ (options ?? {});
  const regridMap = own.nodeAddressMap ?? own.regridMap;
  const plain = new Grid(settings, false, regridMap);
  // The same options serve either sort of client.
  const wrapped = Object.assign({}, options, { regridMap }, forClient(own, plain), forCluster(own, new Grid(settings, true, regridMap)));
  for (const holder of [wrapped, wrapped.socket]) watchAddress(holder, addressOf(own), plain);
  return wrapped;
}

/** A duplicate's socket or defaults would replace ours, and its writes would have no ids. */
function reachIntoDuplicates() {
  const found = wrapMethod(CLIENT, "duplicate", (original, duplicate, overrides) => {
    const grid = diversionOf(original.options?.socket)?.grid;
    return duplicate(grid ? { ...overrides, ...forClient({ ...original.options, ...overrides }, grid) } : overrides);
  });
  if (!found) throw new Error(`${needed("node-redis")}, and cannot find it: import it before calling exactlyOnce, and keep it out of bundles`);
  wrapMethod(CLUSTER, "duplicate", (original, duplicate, overrides) => {
    let grid = diversionOf(original._options?.defaults?.socket)?.grid;
    if (overrides?.rootNodes || overrides?.nodeAddressMap) grid = grid?.elsewhere(overrides.nodeAddressMap);
    return duplicate(grid ? { ...overrides, ...forCluster({ ...original._options, ...overrides }, grid) } : overrides);
  });
}

/** node-redis notices only some of the new sockets between WATCH and EXEC. When it does, it sends no EXEC, and the guards are spent. */
function keepGuards() {
  wrapMethod(CLIENT, "connect", async (client, connect, ...args) => {
    const { options = {} } = client;
    if (diversionOf(options.socket)) refuseUnsupported("node-redis", versionOf(client));
    if (!diversionOf(options.socket) && options.socket?.localAddress !== LOST) {
      refuseRemains(options);
      refuseStockAt(addressOf(options));
    }
    return connectFor(client._self, () => connect(...args));
  });
  // No UNWATCH follows a WATCH that was refused, and that must not abort the next borrower's transaction.
  wrapMethod(POOL, "execute", (pool, execute, task) =>
    execute((/** @type {{ _self: object }} */ client) => {
      const carryover = carryoverOf(client._self);
      [carryover.watchRefused, carryover.pool] = [false, carryoverOf(pool._self)];
      return task(client);
    }),
  );
  wrapMethod(CLIENT, "_executeMulti", async (client, execute, ...args) => {
    refuseUnsafeCall(client);
    try {
      return await execute(...args);
    } catch (error) {
      const carryover = carryoverOf(client._self);
      if (error?.constructor.name === "WatchError" && carryover.watcher?.closed) carryover.unwatch(); // a WATCH on the new socket is another's
      throw error;
    }
  });
}

/** Refuses what exactlyOnce does not get to see: clients from a part of its options, and the options of single calls. */
function refuseUnsafeUse() {
  wrapMethod(CLUSTER, "connect", async (cluster, connect) => {
    if (isOurCluster(cluster)) refuseUnsupported("node-redis", versionOf(cluster));
    else refuseRemains(optionsOf(cluster));
    return connect();
  });
  wrapMethod(CLIENT, "_executePipeline", async (client, execute, ...args) => {
    refuseUnsafeCall(client);
    return execute(...args);
  });
}

/** @param {any} client @param {any} [options] */
function refuseUnsafeCall(client, options) {
  if ((options?.rejectInFlight ?? client._commandOptions?.rejectInFlight) && diversionOf(client.options?.socket)) refuseUnsafe({ commandOptions: { rejectInFlight: true } });
}

/** @param {any} cluster */
const isOurCluster = (cluster) => diversionOf(optionsOf(cluster).defaults?.socket);

/** An older copy keeps them private. The client of its first node is refused then. @param {any} cluster */
const optionsOf = (cluster) => cluster._self?._options ?? {};

/** A cluster would split a command by slot, an MSET too, and give one part's error for all. The one node takes any keys together. */
function keepCommandsWhole() {
  wrapMethod(CLUSTER, "_executeWithPolicies", (cluster, execute, parser, isReadonly, options, prepare) =>
    isOurCluster(cluster) && cluster._policyResolver.resolvePolicy(parser.commandIdentifier).value?.request === "multi_shard"
      ? cluster._execute(parser, isReadonly, options, prepare(parser))
      : execute(parser, isReadonly, options, prepare),
  );
}

/** Has the errors of a class's commands and pipelines hold the caller's id. @param {RegExp} path @param {(client: any) => unknown} isOurs */
function keepInDoubt(path, isOurs) {
  const idAmong = (/** @type {unknown[]} */ args) => ownIdOf(args.find(Array.isArray) ?? []);
  /** @param {string | undefined} id @param {Promise<unknown>} reply */
  const doubting = (id, reply) => (id ? reply.catch((error) => Promise.reject(errorFor(id, error, isReply(error)))) : reply);
  wrapMethod(path, "sendCommand", async (client, send, ...args) => {
    refuseUnsafeCall(client, args[1]);
    const id = idAmong(args);
    return doubting(id && isOurs(client) ? id : undefined, send(...args));
  });
  wrapMethod(path, "MULTI", (client, make, ...args) => {
    const multi = make(...args);
    if (!isOurs(client)) return multi;
    /** @type {string | undefined} */
    let first;
    for (const name of ["addCommand", "sendCommand"].filter((name) => multi[name])) {
      const queue = multi[name].bind(multi);
      multi[name] = (/** @type {unknown[]} */ ...args) => {
        first ??= idAmong(args);
        return queue(...args);
      };
    }
    const execute = multi.execAsPipeline.bind(multi);
    multi.execAsPipeline = () => doubting(first, execute());
    return multi;
  });
}

/** @param {any} error */
const isReply = (error) => ["SimpleError", "BlobError"].includes(error?.constructor.name);

/** @param {ClientOptions} options @param {Grid} grid */
function forClient(options, grid) {
  if (options.url || options.socket?.host || options.socket?.port) grid.at(addressOf(options));
  return { socket: socketFor(options, grid) };
}

/** The one node that a cluster is shown has its address mapped already. @param {ClusterOptions} options @param {Grid} grid */
function forCluster(options, grid) {
  const { rootNodes = [], defaults = {} } = options;
  for (const node of [options, ...rootNodes]) refuseUnsafe(node);
  grid.join(rootNodes.map(addressOf));
  return { defaults: { ...defaults, socket: socketFor(defaults, grid) }, nodeAddressMap: undefined };
}

/** @param {ClientOptions} options */
function addressOf({ url, socket }) {
  const { hostname, port } = url ? new URL(url) : {};
  return `${hostname?.replace(/^\[|\]$/g, "") || socket?.host || "localhost"}:${port || socket?.port || 6379}`;
}

/**
 * node-redis has no option for a socket of one's own, but passes these on. A streaming provider sends its own AUTH.
 * @param {ClientOptions} options @param {Grid} grid
 */
function socketFor(options, grid) {
  refuseUnsafe(options);
  const socket = { ...options.socket };
  if (socket.localAddress === LOST) delete socket.localAddress;
  const diversion = { grid, provider: () => options.credentialsProvider?.credentials?.() };
  return {
    ...socket,
    toJSON,
    get [GRID]() { // which node-redis reads as it makes a client
      take(grid);
      return diversion;
    },
  };
}

/** JSON drops the symbol. So would a structured clone, but that throws at a function. @this {object} */
function toJSON() {
  return { ...this, toJSON: undefined, localAddress: LOST };
}

/** @param {ClientOptions} options */
function refuseUnsafe({ url, socket, commandOptions, sentinelRootNodes }) {
  if (socket?.path || url?.startsWith("unix:") || sentinelRootNodes) throw new TypeError("regrid-redis supports neither Unix sockets nor Sentinel");
  if (commandOptions?.rejectInFlight) throw new TypeError("rejectInFlight would fail writes that then take effect: use the timeout of exactlyOnce");
}

/**
 * Gives regrid's own commands on a client or a cluster, with its keyPrefix.
 * @param {{ isOpen: boolean, sendCommand: Function, _keyPrefix?: string | Buffer }} client
 * @returns {Registers}
 */
function registers(client) {
  const options = { typeMapping: { [BLOB_STRING]: Buffer } };
  /** @param {string} key @param {(string | Buffer)[]} command */
  const send = (key, command) => ("masters" in client ? client.sendCommand(key, false, command, options) : client.sendCommand(command, options));
  const findRenewer = () => {
    const own = /** @type {any} */ (client);
    const carrier = "masters" in own ? own.masters[0]?.client : own; // A cluster is shown one node.
    return carrier?._self && carryoverOf(carrier._self).renewer;
  };
  return new Registers(String(client._keyPrefix ?? ""), send, findRenewer, () => !client.isOpen);
}

exports.unknownId = unknownId;
exports.LeaseLost = LeaseLost;
exports.exactlyOnce = exactlyOnce;
exports.registers = registers;
