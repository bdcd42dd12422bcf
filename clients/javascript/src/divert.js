// Reaches the places where a library makes a connection or a client without offering an option for it.
"use strict";

const { createRequire } = require("node:module");
const net = require("node:net");
const tls = require("node:tls");
const { Carryover } = require("./carryover.js");
const { GridSocket } = require("./socket.js");

/** @import { EventEmitter } from "node:events" */
/** @import { Provider } from "./greeting.js" */
/** @import { Grid } from "./grid.js" */
/** @typedef {{ grid: Grid, provider?: Provider, family?: number, timeout?: number }} Diversion */
/** @typedef {net.TcpNetConnectOpts & tls.ConnectionOptions & { connectTimeout?: number, socketTimeout?: number }} SocketOptions */

/** Under this key, a socket's options or their family hold its Diversion. Only exactlyOnce sets it. */
const GRID = Symbol("regrid");

/** What JSON makes of the part of the options that it cannot hold. No library connects with it, as it would without ids. */
const LOST = "regrid-redis: call exactlyOnce after options have been through JSON";

/** @param {any} holder @returns {Diversion | undefined} */
const diversionOf = (holder) => holder?.[GRID];

/** @type {WeakMap<object, Carryover>} */
const carryovers = new WeakMap();
/** By the options that a client gives for each of its sockets. @type {WeakMap<object, EventEmitter>} */
const owners = new WeakMap();
/** @type {EventEmitter | undefined} */
let connecting;

/** @param {object} client */
function carryoverOf(client) {
  const carryover = carryovers.get(client) ?? new Carryover();
  carryovers.set(client, carryover);
  return carryover;
}

/** Ties the socket that a call opens at once to its client. @param {EventEmitter} client @param {() => unknown} connect */
function connectFor(client, connect) {
  connecting = client;
  try {
    return connect();
  } finally {
    connecting = undefined;
  }
}

// Calls whose options lack the key go through untouched.
net.createConnection = divert(net.createConnection);
net.connect = divert(net.connect);
tls.connect = divert(tls.connect);

/** @template {Function} Connect @param {Connect} connect @returns {Connect} */
function divert(connect) {
  return new Proxy(connect, {
    apply(_target, self, args) {
      const options = /** @type {SocketOptions} */ (args[0]);
      const diversion = diversionOf(options) ?? diversionOf(options?.family);
      if (!diversion) return Reflect.apply(connect, self, args);
      const plain = { ...options, family: diversionOf(options) ? options.family : diversion.family, [GRID]: undefined };
      const dial = (/** @type {string} */ host, /** @type {number} */ port) => connect({ ...plain, host, port });
      const final = { provider: diversion.provider, connectTimeout: options.connectTimeout, timeout: options.socketTimeout ?? diversion.timeout };
      if (connecting) owners.set(options, connecting);
      const owner = owners.get(options);
      const own = owner && { carryover: carryoverOf(owner), report: (/** @type {Error} */ error) => owner.emit("error", error) };
      return new GridSocket(options.host ?? "localhost", options.port, diversion.grid, dial, { ...final, ...own });
    },
  });
}

/** @type {WeakSet<Function>} */
const wrappers = new WeakSet();

/** The versions of the libraries, by the prototypes of their classes. @type {WeakMap<object, string>} */
const versions = new WeakMap();

/** Gives the version of the library of an object whose method is wrapped. @param {object} self @returns {string} */
const versionOf = (self) => versions.get(self) ?? versionOf(Object.getPrototypeOf(self));

/**
 * Has a function stand around a method of a library's class, once. The class is taken from the copy of the library
 * that the program has loaded, which this package may not be able to import. Tells whether there is such a copy.
 * @param {RegExp} path of the module that exports the class
 * @param {string} name
 * @param {(self: any, method: (...args: unknown[]) => any, ...args: any[]) => unknown} around
 * @param {Record<string, any>} [more] the exports of modules that are not in the cache, by their paths
 */
function wrapMethod(path, name, around, more = {}) {
  const load = createRequire(process.execPath); // A bundler replaces the usual require.
  const cached = Object.entries(load.cache).map(([file, module]) => [file, module?.exports]);
  const modules = [...cached, ...Object.entries(more)].filter(([file]) => path.test(file.replaceAll("\\", "/")));
  for (const [file, exports] of modules) {
    const prototype = (exports.default ?? exports.RedisClientPool ?? exports.PubSub).prototype;
    if (!prototype[name] || wrappers.has(prototype[name])) continue; // another library may have brought an older copy
    const manifest = file.replace(/^(.*[\\/])(built|dist)[\\/].*$/, "$1package.json");
    versions.set(prototype, (more[manifest] ?? load(manifest)).version);
    prototype[name] = new Proxy(prototype[name], { apply: (method, self, args) => around(self, method.bind(self), ...args) });
    wrappers.add(prototype[name]);
  }
  return modules.length > 0;
}

exports.GRID = GRID;
exports.LOST = LOST;
exports.diversionOf = diversionOf;
exports.carryoverOf = carryoverOf;
exports.connectFor = connectFor;
exports.versionOf = versionOf;
exports.wrapMethod = wrapMethod;
