import net from "node:net";
import tls from "node:tls";
import { Nodes } from "./nodes.js";
import { Registers } from "./registers.js";
import { GridSocket } from "./socket.js";

/** @import { Settings } from "./nodes.js" */
/** @typedef {net.TcpNetConnectOpts & tls.ConnectionOptions & { [NODES]?: Nodes }} SocketOptions */

const NODES = Symbol("regrid nodes");

// node-redis has no option for a socket of one's own, but passes its socket options on to these two functions.
// Calls whose options lack the symbol above, which only exactlyOnce sets, go through untouched.
net.createConnection = divert(net.createConnection);
tls.connect = divert(tls.connect);

/** @template {Function} Connect @param {Connect} connect @returns {Connect} */
function divert(connect) {
  return new Proxy(connect, {
    apply(_target, self, args) {
      const nodes = /** @type {SocketOptions | undefined} */ (args[0])?.[NODES];
      if (!nodes) return Reflect.apply(connect, self, args);
      const options = /** @type {SocketOptions} */ (args[0]);
      const dial = (/** @type {string} */ host, /** @type {number} */ port) => connect({ ...options, host, port, [NODES]: undefined });
      return new GridSocket(options.host ?? "localhost", options.port, nodes, dial);
    },
  });
}

/**
 * Gives options for `createClient` or `createCluster` with which every write runs once, through any node's failure.
 * @template {object} [Options={}]
 * @param {Options} [options]
 * @param {Settings} [settings]
 * @returns {Options}
 */
export function exactlyOnce(options, settings = {}) {
  const ours = { [NODES]: new Nodes(settings) };
  const { socket, defaults } = /** @type {{ socket?: object, defaults?: { socket?: object } }} */ (options ?? {});
  return Object.assign({}, options, {
    socket: { ...socket, ...ours },
    defaults: { ...defaults, socket: { ...defaults?.socket, ...ours } },
  });
}

/**
 * Gives regrid's own commands on a client or a cluster, with its keyPrefix.
 * @param {{ sendCommand: Function, _keyPrefix?: string | Buffer }} client
 */
export function registers(client) {
  return new Registers((key, name, ...args) => {
    const fullKey = `${client._keyPrefix ?? ""}${key}`;
    const command = [name, fullKey, ...args.map((arg) => (Buffer.isBuffer(arg) ? arg : String(arg)))];
    return "masters" in client ? client.sendCommand(fullKey, false, command) : client.sendCommand(command);
  });
}
