// Reaches the places where a library makes a connection or a client without offering an option for it.
import { createRequire } from "node:module";
import net from "node:net";
import tls from "node:tls";
import { GridSocket } from "./socket.js";

/** @import { Provider } from "./greeting.js" */
/** @import { Nodes } from "./nodes.js" */
/** @typedef {{ nodes: Nodes, provider?: Provider, family?: number }} Grid */
/** @typedef {net.TcpNetConnectOpts & tls.ConnectionOptions & { connectTimeout?: number }} SocketOptions */

/** Under this key, a socket's options or their family hold its Grid. Only exactlyOnce sets it. */
export const GRID = Symbol("regrid");

/** @param {any} holder @returns {Grid | undefined} */
export const gridOf = (holder) => holder?.[GRID];

// Calls whose options lack the key go through untouched.
net.createConnection = divert(net.createConnection);
tls.connect = divert(tls.connect);

/** @template {Function} Connect @param {Connect} connect @returns {Connect} */
function divert(connect) {
  return new Proxy(connect, {
    apply(_target, self, args) {
      const options = /** @type {SocketOptions} */ (args[0]);
      const grid = gridOf(options) ?? gridOf(options?.family);
      if (!grid) return Reflect.apply(connect, self, args);
      const plain = { ...options, family: gridOf(options) ? options.family : grid.family, [GRID]: undefined };
      const dial = (/** @type {string} */ host, /** @type {number} */ port) => connect({ ...plain, host, port });
      const { provider, nodes } = grid;
      return new GridSocket(options.host ?? "localhost", options.port, nodes, dial, { provider, connectTimeout: options.connectTimeout });
    },
  });
}

/** @type {WeakSet<Function>} */
const wrappers = new WeakSet();

/**
 * Has a function stand around a method of a library's class, once. The class is taken from the copy of the library
 * that the program has loaded, which this package may not be able to import.
 * @param {RegExp} path of the module that exports the class
 * @param {string} name
 * @param {(self: any, method: (...args: unknown[]) => unknown, ...args: any[]) => unknown} around
 */
export function wrapMethod(path, name, around) {
  for (const [file, module] of Object.entries(createRequire(import.meta.url).cache)) {
    const prototype = path.test(file.replaceAll("\\", "/")) && module?.exports.default.prototype;
    if (!prototype || wrappers.has(prototype[name])) continue;
    prototype[name] = new Proxy(prototype[name], { apply: (method, self, args) => around(self, method.bind(self), ...args) });
    wrappers.add(prototype[name]);
  }
}
