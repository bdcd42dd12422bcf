"use strict";

const net = require("node:net");
const tls = require("node:tls");
const { bundled } = require("./bundled.js");
const { diversionOf, carryoverOf, GRID, LOST, versionOf, wrapMethod } = require("./divert.js");
const { codeOf, unknownId } = require("./errors.js");
const { Carryover } = require("./carryover.js");
const { Grid } = require("./grid.js");
const { LeaseLost } = require("./leases.js");
const { errorFor, ownIdOf } = require("./own-ids.js");
const { Registers } = require("./registers.js");
const { GridSocket } = require("./socket.js");
const { refuseRemains, refuseStockAt, take, watchAddress } = require("./unused.js");
const { needed, refuseUnsupported } = require("./versions.js");

/** @import { Cluster, ClusterOptions, Redis, RedisOptions } from "ioredis" */
/** @import { Settings, Wrapped } from "./grid.js" */
/** @typedef {{ regridTimeout?: { millis: number, fromArrival: boolean } }} Kept The client's timeout, where a duplicate inherits it. */

/** The longest time that a timer takes. */
const NEVER = 2 ** 31 - 1;
const UNREACHED = `${needed("ioredis")}, and this client is of no such copy that it can find. For a bundle, install regrid-redis with --install-links, or mark ioredis as external`;

/**
 * Gives options for `new Redis` or `new Cluster` with which every write runs once, through any node's failure.
 * @template {RedisOptions | ClusterOptions} [Options={}]
 * @param {Options} [options]
 * @param {Settings} [settings]
 * @returns {Options}
 */
function exactlyOnce(options, settings = {}) {
  const { redisOptions, regridMap, natMap = regridMap } = /** @type {ClusterOptions & Wrapped} */ (options ?? {});
  reachIntoClients();
  // The same options serve either sort of client.
  const [plain, cluster] = [new Grid(settings, false, natMap), new Grid(settings, true, natMap)];
  const { host, port } = /** @type {RedisOptions} */ (options ?? {});
  const wrapped = Object.assign({}, options, { Connector: connectorFor(plain), regridMap: natMap, toJSON }, forCluster(redisOptions, cluster, options));
  if (Reflect.get(wrapped, "scaleReads") === /** @type {unknown} */ (LOST)) Reflect.deleteProperty(wrapped, "scaleReads");
  watchAddress(wrapped, `${host ?? "localhost"}:${port ?? 6379}`, plain);
  return wrapped;
}

/** A Cluster would try a lost Connector for good, in silence. At this option it throws. @this {object} */
function toJSON() {
  return { ...this, toJSON: undefined, scaleReads: LOST };
}

/** @param {string} module @param {string} name @param {Parameters<typeof wrapMethod>[2]} around */
const wrap = (module, name, around) => wrapMethod(new RegExp(`/ioredis/built/${module}\\.js$`), name, around, bundled);

/** The options of the clients whose classes the package has reached. @type {WeakSet<object>} */
const reached = new WeakSet();

/** The family for the subscriber that a Cluster of ours is making. Older versions of ioredis do not pass it on. @type {unknown} */
let subscribersFamily;

/** The subscriber that each of a Cluster's subscribing commands was last sent to. @type {WeakMap<object, unknown>} */
const sentTo = new WeakMap();

/**
 * A Cluster would credit the confirmation of a subscriber that it has given up to the next, which lacks that change.
 * After this error it sends the caller's commands again, and restores its subscriptions as before.
 * @param {any} owner @param {any} subscriber
 */
function confirmOnlyWhilePresent(owner, subscriber) {
  const send = subscriber.sendCommand.bind(subscriber);
  subscriber.sendCommand = (/** @type {any} */ command, /** @type {unknown[]} */ ...rest) => {
    if (command.name.endsWith("subscribe") && !sentTo.has(command)) {
      const { resolve } = command;
      command.resolve = (/** @type {unknown} */ reply) => (sentTo.get(command) === owner.subscriber ? resolve(reply) : command.reject(new Error("Connection is closed.")));
    }
    sentTo.set(command, subscriber);
    return send(command, ...rest);
  };
}

function reachIntoClients() {
  wrap("Redis", "parseOptions", (client, parse, ...args) => {
    parse(...args);
    reached.add(client.options);
    if (subscribersFamily) client.options.family = subscribersFamily;
    const { host, port, Connector, family } = client.options;
    if (Connector?.toJSON?.() === LOST) refuseUnsupported("ioredis", versionOf(client));
    if (!Connector && !diversionOf(family)) refuseStockAt(`${host}:${port}`);
  });
  wrap("Redis", "sendCommand", (client, send, command, ...rest) => limitWaiting(client, send, keepInDoubt(client, command, command), ...rest));
  wrap("cluster/index", "sendCommand", (cluster, send, command, ...rest) => limitWaiting(cluster, send, keepInDoubt(cluster, command, command), ...rest));
  wrap("Pipeline", "sendCommand", (pipeline, send, command) => {
    keepInDoubt(pipeline.redis, command, pipeline);
    return send(command);
  });
  wrap("cluster/index", "connect", (cluster, connect) => {
    const { options } = cluster;
    if (diversionOf(options.redisOptions?.family)) refuseUnsupported("ioredis", versionOf(cluster));
    else refuseRemains(options);
    return connect();
  });
  // A duplicate's options would replace ours.
  wrap("cluster/index", "duplicate", (original, duplicate, addresses, overrides) => {
    const { redisOptions } = original.options;
    let grid = diversionOf(redisOptions?.family)?.grid;
    if (addresses?.length || overrides?.natMap) grid = grid?.elsewhere(overrides?.natMap);
    return duplicate(addresses, grid ? { ...overrides, ...forCluster({ ...redisOptions, ...overrides?.redisOptions }, grid) } : overrides);
  });
  // A Cluster asks one address at a time for the slots. The socket tells a frozen node from a slow network, if it knows the others.
  wrap("cluster/index", "refreshSlotsCache", (/** @type {Cluster} */ cluster, refresh, ...args) => {
    const addresses = cluster.nodes().map(({ options }) => `${options.host}:${options.port}`);
    diversionOf(cluster.options.redisOptions?.family)?.grid.join(addresses);
    return refresh(...args);
  });
  // A Cluster replaces a node's client whose socket has closed, so it is the Cluster that has the guards.
  for (const name of ["createRedisFromOptions", "findOrCreate"]) { // Older versions have only the second.
    wrap("cluster/ConnectionPool", name, (pool, create, ...args) => {
      const node = /** @type {any} */ (create(...args));
      if (node.connector.carryover) node.connector.carryover = carryoverOf(pool);
      return node;
    });
  }
  // A Cluster ignores its subscriber's errors, and the caller would take the silence to mean no change.
  wrap("cluster/ClusterSubscriber", "selectSubscriber", (owner, select, ...args) => {
    const given = owner.connectionPool.redisOptions?.family;
    subscribersFamily = diversionOf(given) && given;
    try {
      select(...args);
    } finally {
      subscribersFamily = undefined;
    }
    const { subscriber } = owner;
    const { host, port, family } = subscriber?.options ?? {};
    if (!diversionOf(family)) return;
    confirmOnlyWhilePresent(owner, subscriber);
    const report = (/** @type {Error} */ error) => owner.emitter.emit("node error", error, `${host}:${port}`);
    subscriber.on("error", report).on("connect", () => {
      subscriber.stream.report = report;
      subscriber.stream.followFor(carryoverOf(owner)); // since each socket has a new client
    });
  });
}

/** The promises of the commands and pipelines whose errors hold the caller's id. @type {WeakSet<object>} */
const doubting = new WeakSet();

/**
 * Has the errors of a command, or of its pipeline, hold any id that it has from the caller. A Cluster's own retries come first.
 * @param {any} client @param {{ name: string, args: unknown[] }} command @param {any} target
 */
function keepInDoubt({ options }, { name, args }, target) {
  const id = ownIdOf([name, args[0], args[1]]);
  if (!id || doubting.has(target.promise) || !(options.Connector?.toJSON?.() === LOST || diversionOf(options.redisOptions?.family))) return target;
  const { reject } = target;
  doubting.add(target.promise);
  target.reject = (/** @type {Error} */ error) => reject.call(target, errorFor(id, error, error.name === "ReplyError"));
  return target;
}

/**
 * Keeps commandTimeout for commands that wait for a connection, and have not been sent.
 * @param {any} client @param {(...args: unknown[]) => unknown} send @param {unknown} command @param {unknown[]} rest
 */
function limitWaiting(client, send, command, ...rest) {
  const reply = send(command, ...rest);
  const { offlineQueue, options, isCluster } = client;
  const { millis, fromArrival } = (isCluster ? options.commandTimeoutIncludesOfflineQueue && options.redisOptions?.regridTimeout : options.regridTimeout) || {};
  if (fromArrival && offlineQueue.length === 1 && offlineQueue.peekFront().command === command) {
    const expire = () => client.offlineQueue.peekFront()?.command === command && client.flushQueue(new Error("Command timed out"), { commandQueue: false });
    setTimeout(expire, millis).unref();
  }
  return reply;
}

/**
 * Takes the timers from ioredis. At socketTimeout it would send the commands again, and at commandTimeout it would fail writes
 * that then take effect. At blockingTimeout it would give null for a pop that then takes an element.
 * Auto-pipelining would let other commands overtake its own, and the package sends batches anyway.
 * @param {RedisOptions & Kept} options
 */
function disarmed({ socketTimeout, commandTimeout, regridTimeout }) {
  const millis = Number(commandTimeout || socketTimeout); // a URL gives strings
  if (millis) regridTimeout = { millis, fromArrival: Boolean(commandTimeout) };
  return { socketTimeout: undefined, commandTimeout: undefined, blockingTimeout: undefined, enableAutoPipelining: false, regridTimeout };
}

/**
 * The one node that a Cluster is shown has its address mapped already.
 * @param {RedisOptions | undefined} options @param {Grid} grid @param {object} [outer] the Cluster's own
 */
function forCluster(options, grid, outer) {
  const safe = disarmed({ ...outer, ...options });
  const redisOptions = {
    ...options,
    ...safe,
    // A Cluster makes its subscriber from a few of these options. Connector is not among them, but family is.
    family: { [GRID]: { grid, family: familyOf(options), timeout: safe.regridTimeout?.millis } },
    Connector: connectorFor(grid),
  };
  return { redisOptions, natMap: undefined, enableAutoPipelining: false, slotsRefreshTimeout: NEVER };
}

/** At a 2, ioredis would send the command again. @param {(error: Error) => boolean | 1 | 2} own */
const withoutRepeats = (own) => (/** @type {Error} */ error) => (codeOf(error.message) === "UNKNOWN" ? Boolean(own(error)) : own(error));

/** @param {{ family?: number } | undefined} options */
const familyOf = (options) => (diversionOf(options?.family) ?? options)?.family;

/** @param {Grid} grid */
function connectorFor(grid) {
  return class {
    static toJSON = () => LOST;

    /** @type {GridSocket | undefined} */
    stream;
    carryover = new Carryover();

    /** @param {RedisOptions & Kept} options the client's own, with whatever a duplicate has changed */
    constructor(options) {
      if (options.path || options.sentinels) throw new TypeError("regrid-redis supports neither Unix sockets nor Sentinel");
      if (!reached.has(options)) throw new Error(UNREACHED);
      this.options = Object.assign(options, disarmed(options));
      const { reconnectOnError } = options;
      if (reconnectOnError) options.reconnectOnError = withoutRepeats(reconnectOnError);
      take(grid);
      grid.at(`${options.host}:${options.port}`);
    }

    check() {
      return true;
    }

    /** @param {(event: string, error: Error) => void} emit */
    async connect(emit) {
      const { host = "localhost", port = 6379, tls: security, keepAlive, connectTimeout, regridTimeout } = this.options;
      const own = { family: familyOf(this.options), keepAlive: typeof keepAlive === "number", keepAliveInitialDelay: keepAlive };
      /** @param {string} host @param {number} port */
      const dial = (host, port) => {
        const address = { ...own, host, port };
        return security ? tls.connect(Object.assign({}, security, address)) : net.connect(address);
      };
      // A program changes its password by changing the options.
      const provider = () => this.options;
      const final = { provider, connectTimeout, timeout: regridTimeout?.millis, fromArrival: regridTimeout?.fromArrival };
      this.stream = new GridSocket(host, port, grid, dial, { ...final, carryover: this.carryover, report: (error) => emit("error", error) });
      return this.stream;
    }

    /** Lets the commands under way finish, since ioredis may reconnect and send them again. */
    disconnect() {
      if (this.stream?.connecting) this.stream.destroy();
      else this.stream?.end();
    }
  };
}

/** Gives regrid's own commands on a client, with its keyPrefix. @param {Redis | Cluster} client @returns {Registers} */
function registers(client) {
  // ioredis adds no prefix to the commands that it does not know, and this keeps it from doing so for those that it does.
  const unprefixed = Object.create(client, { options: { value: { keyPrefix: "" } }, sendCommand: { value: client.sendCommand.bind(client) } });
  const { connectionPool, connector } = /** @type {any} */ (client);
  const findRenewer = () => (connectionPool ? carryoverOf(connectionPool) : connector?.carryover)?.renewer;
  const isClosed = () => client.status === "end";
  return new Registers(client.options.keyPrefix ?? "", (_key, [name, ...words]) => unprefixed.callBuffer(String(name), ...words), findRenewer, isClosed);
}

exports.unknownId = unknownId;
exports.LeaseLost = LeaseLost;
exports.exactlyOnce = exactlyOnce;
exports.registers = registers;
