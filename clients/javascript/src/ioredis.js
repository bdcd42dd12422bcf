import net from "node:net";
import tls from "node:tls";
import { Nodes } from "./nodes.js";
import { Registers } from "./registers.js";
import { GridSocket } from "./socket.js";

/** @import { Cluster, ClusterOptions, Redis, RedisOptions } from "ioredis" */
/** @import { Settings } from "./nodes.js" */

/**
 * Gives options for `new Redis` or `new Cluster` with which every write runs once, through any node's failure.
 * @template {RedisOptions | ClusterOptions} [Options={}]
 * @param {Options} [options]
 * @param {Settings} [settings]
 * @returns {Options}
 */
export function exactlyOnce(options, settings = {}) {
  // At its socketTimeout, ioredis would drop the socket and send the commands again.
  const ours = { Connector: connectorFor(new Nodes(settings)), socketTimeout: undefined };
  const { redisOptions } = /** @type {ClusterOptions} */ (options ?? {});
  return Object.assign({}, options, ours, { redisOptions: { ...redisOptions, ...ours } });
}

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
      const { host = "localhost", port = 6379, family, tls: security } = this.options;
      this.stream = new GridSocket(host, port, nodes, (host, port) => {
        const address = { host, port, family };
        return security ? tls.connect(Object.assign({}, security, address)) : net.connect(address);
      });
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
  return new Registers(async (key, name, ...args) => {
    const words = args.map((arg) => (Buffer.isBuffer(arg) ? arg : String(arg)));
    return /** @type {unknown[]} */ (await client.call(name, `${client.options.keyPrefix ?? ""}${key}`, ...words));
  });
}
