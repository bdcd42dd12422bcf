import net from "node:net";
import tls from "node:tls";
import { GRID, gridOf, wrapMethod } from "./divert.js";
import { Nodes } from "./nodes.js";
import { Registers } from "./registers.js";
import { GridSocket } from "./socket.js";

export { unknownId } from "./errors.js";
export { LeaseLost } from "./leases.js";

/** @import { Cluster, ClusterOptions, Redis, RedisOptions } from "ioredis" */
/** @import { Settings } from "./nodes.js" */

/** The share of a commandTimeout after which the package answers, so that the caller gets an error with an id. */
const ANSWER_EARLY = 0.9;

/**
 * Gives options for `new Redis` or `new Cluster` with which every write runs once, through any node's failure.
 * @template {RedisOptions | ClusterOptions} [Options={}]
 * @param {Options} [options]
 * @param {Settings} [settings]
 * @returns {Options}
 */
export function exactlyOnce(options, settings = {}) {
  const { redisOptions, natMap } = /** @type {ClusterOptions} */ (options ?? {});
  const { socketTimeout, commandTimeout } = /** @type {RedisOptions} */ ({ ...options, ...redisOptions });
  const nodes = new Nodes(settings, socketTimeout || (commandTimeout && commandTimeout * ANSWER_EARLY), natMap);
  reachIntoCluster();
  return Object.assign({}, options, forConnection(nodes), { redisOptions: forCluster(redisOptions, nodes) });
}

function reachIntoCluster() {
  // A duplicate's redisOptions would replace ours.
  wrapMethod(/\/ioredis\/built\/cluster\/index\.js$/, "duplicate", (original, duplicate, addresses, overrides) => {
    const grid = overrides?.redisOptions && gridOf(original.options.redisOptions?.family);
    return duplicate(addresses, grid ? { ...overrides, redisOptions: forCluster(overrides.redisOptions, grid.nodes) } : overrides);
  });
  // A Cluster ignores its subscriber's errors, and the caller would take the silence to mean no change.
  wrapMethod(/\/ioredis\/built\/cluster\/ClusterSubscriber\.js$/, "selectSubscriber", (owner, select, ...args) => {
    select(...args);
    const { host, port, family } = owner.subscriber?.options ?? {};
    if (gridOf(family)) owner.subscriber.on("error", (/** @type {Error} */ error) => owner.emitter.emit("node error", error, `${host}:${port}`));
  });
}

/** At its socketTimeout, ioredis would drop the socket and send the commands again. @param {Nodes} nodes */
const forConnection = (nodes) => ({ Connector: connectorFor(nodes), socketTimeout: undefined });

/**
 * A Cluster makes its subscriber from a few of these options. Connector is not among them, but family is.
 * @param {ClusterOptions["redisOptions"]} options @param {Nodes} nodes
 */
const forCluster = (options, nodes) => ({ ...options, ...forConnection(nodes), family: { [GRID]: { nodes, family: familyOf(options) } } });

/** @param {{ family?: number } | undefined} options */
const familyOf = (options) => (gridOf(options?.family) ?? options)?.family;

/** @param {Nodes} nodes */
function connectorFor(nodes) {
  return class {
    /** @type {GridSocket | undefined} */
    stream;

    /** @param {RedisOptions} options */
    constructor(options) {
      this.options = options;
    }

    check() {
      return true;
    }

    async connect() {
      const { host = "localhost", port = 6379, tls: security, keepAlive, connectTimeout, password } = this.options;
      const own = { family: familyOf(this.options), keepAlive: typeof keepAlive === "number", keepAliveInitialDelay: keepAlive };
      /** @param {string} host @param {number} port */
      const dial = (host, port) => {
        const address = { ...own, host, port };
        return security ? tls.connect(Object.assign({}, security, address)) : net.connect(address);
      };
      // A program changes its password by changing the options.
      const provider = () => (this.options.password === password ? undefined : this.options);
      this.stream = new GridSocket(host, port, nodes, dial, { provider, connectTimeout });
      return this.stream;
    }

    /** Lets the commands under way finish, since ioredis may reconnect and send them again. */
    disconnect() {
      if (this.stream?.connecting) this.stream.destroy();
      else this.stream?.end();
    }
  };
}

/** Gives regrid's own commands on a client, with its keyPrefix. @param {Redis | Cluster} client */
export function registers(client) {
  // ioredis adds no prefix to the commands that it does not know, and this keeps it from doing so for those that it does.
  const unprefixed = Object.create(client, { options: { value: { keyPrefix: "" } }, sendCommand: { value: client.sendCommand.bind(client) } });
  return new Registers(client.options.keyPrefix ?? "", (_key, [name, ...words]) => unprefixed.callBuffer(String(name), ...words));
}
