// A bundle has no cache of modules in which to find ioredis's classes. But a bundler puts the program's own copy here.
"use strict";

/** By the path of each module. @type {Record<string, any>} */
exports.bundled = {};
try {
  exports.bundled = {
    "/ioredis/built/index.js": require("ioredis"), // first, since its modules import each other
    "/ioredis/package.json": require("ioredis/package.json"),
    "/ioredis/built/Redis.js": require("ioredis/built/Redis.js"),
    "/ioredis/built/Pipeline.js": require("ioredis/built/Pipeline.js"),
    "/ioredis/built/cluster/index.js": require("ioredis/built/cluster/index.js"),
    "/ioredis/built/cluster/ConnectionPool.js": require("ioredis/built/cluster/ConnectionPool.js"),
    "/ioredis/built/cluster/ClusterSubscriber.js": require("ioredis/built/cluster/ClusterSubscriber.js"),
  };
} catch {
  // A package that is installed as a link cannot import it.
}
