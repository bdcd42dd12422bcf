// Tests the package with the oldest libraries that it takes, and with older ones. ../run.sh runs it.
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { test } from "node:test";
import * as forIORedis from "regrid-redis/ioredis";
import * as forNodeRedis from "regrid-redis/node-redis";
import { startRig } from "./rig.js";

// The package knows a library by the name of its folder, so each pair has a project of its own.
const [oldest, older] = ["oldest", "older"].map((name) => {
  const require = createRequire(`${import.meta.dirname}/versions/${name}/`);
  return { IORedis: require("ioredis"), nodeRedis: require("redis") };
});
const patient = { timeout: 60_000 };

test("versions", { timeout: 120_000 }, async (t) => {
  const rig = await startRig(t); // whose nodes refuse a write without an id
  const socket = { host: "127.0.0.1", port: rig.ports[0] };
  const makers = ({ IORedis, nodeRedis }) => [
    async () => new IORedis(forIORedis.exactlyOnce(socket, patient)),
    async () => {
      const cluster = new IORedis.Cluster([socket], forIORedis.exactlyOnce({ ...socket, lazyConnect: true, clusterRetryStrategy: null }, patient));
      return cluster.connect().then(() => cluster);
    },
    async () => nodeRedis.createClient(forNodeRedis.exactlyOnce({ socket }, patient)).connect(),
    () =>
      new Promise((resolve, reject) => {
        const cluster = nodeRedis.createCluster(forNodeRedis.exactlyOnce({ rootNodes: [{ socket }] }, patient));
        cluster.on("error", reject).connect().then(resolve, reject); // An older one emits the reason.
      }),
  ];
  const close = (client) => (client.destroy ? client.destroy() : client.disconnect());

  await t.test("the oldest give their writes ids", async () => {
    for (const [i, make] of makers(oldest).entries()) {
      const client = await make();
      assert.equal(await client.incr("count").finally(() => close(client)), i + 1);
    }
  });

  await t.test("older ones are refused", async () => {
    for (const make of makers(older)) await assert.rejects(make().then(close), /regrid-redis needs/);
  });

  await t.test("an older one still serves a program without the package", async () => {
    const client = await older.nodeRedis.createClient({ socket: { ...socket, port: rig.ports[1] } }).connect();
    assert.equal(await client.ping().finally(() => client.disconnect()), "PONG");
  });
});
