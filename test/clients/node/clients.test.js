// Tests ioredis and node-redis. ../run.sh starts the clusters and runs it.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once as nextEvent } from "node:events";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import IORedis from "ioredis";
import { createClient, createCluster } from "redis";

const host = "127.0.0.1";
const port = Number(process.env.OPEN_PORT);
const securePort = Number(process.env.SECURE_PORT);
const ca = readFileSync(process.env.SECURE_CA);
const password = process.env.SECURE_PASSWORD;

const script = "return redis.call('INCRBY', KEYS[1], ARGV[1])";
const newID = () => `js:${Date.now()}000`;
const upTo = (n) => Array.from({ length: n }, (_, i) => i + 1);

async function checkCommonCalls(client, key) {
  assert.equal(await client.get(key), null);
  assert.equal(await client.set(key, "text"), "OK");
  await assert.rejects(client.incr(key), /not an integer/);
  assert.equal(await client.del(key), 1);
  assert.deepEqual(await Promise.all(upTo(1000).map(() => client.incr(key))), upTo(1000));
  const spread = await Promise.all(upTo(200).map((i) => client.incr(key + i)));
  assert.ok(spread.every((n) => n === 1));
}

const ioredisModes = {
  alone: () => new IORedis(port, host),
  cluster: () => new IORedis.Cluster([{ host, port }]),
  secure: () => new IORedis.Cluster([{ host, port: securePort }], { redisOptions: { tls: { ca }, password } }),
};

for (const [mode, connect] of Object.entries(ioredisModes)) {
  test(`ioredis ${mode}`, async (t) => {
    const [client, key, id] = [connect(), randomUUID(), newID()];
    t.after(() => client.disconnect());
    await checkCommonCalls(client, key);
    assert.deepEqual(await client.multi().incr(key).expire(key, 60).exec(), [[null, 1001], [null, 1]]);
    assert.equal(await client.eval(script, 1, key, 9), 1010);
    assert.equal(await client.call("ONCE", id, "INCR", key), 1011);
    assert.equal(await client.call("ONCE", id, "INCR", key), 1011);

    const listener = connect();
    t.after(() => listener.disconnect());
    const [present] = await Promise.all([nextEvent(listener, "message"), listener.subscribe(key)]);
    assert.match(present[1], /^\d+ 1011$/);
    const [changed] = await Promise.all([nextEvent(listener, "message"), client.incr(key)]);
    assert.match(changed[1], /^\d+ 1012$/);
  });
}

const url = `redis://${host}:${port}`;
const nodeRedisModes = {
  alone: () => createClient({ url }),
  cluster: () => createCluster({ rootNodes: [{ url }] }),
  secure: () => createClient({ socket: { host, port: securePort, tls: true, ca }, password }),
};

for (const [mode, create] of Object.entries(nodeRedisModes)) {
  test(`node-redis ${mode}`, async (t) => {
    const [client, key] = [create(), randomUUID()];
    await client.connect();
    t.after(() => client.destroy());
    await checkCommonCalls(client, key);
    assert.deepEqual(await client.multi().incr(key).expire(key, 60).exec(), [1001, 1]);
    assert.equal(await client.eval(script, { keys: [key], arguments: ["9"] }), 1010);
    const once = ["ONCE", newID(), "INCR", key];
    const send = () => (mode === "cluster" ? client.sendCommand(key, false, once) : client.sendCommand(once));
    assert.equal(await send(), 1011);
    assert.equal(await send(), 1011);

    const listener = create();
    await listener.connect();
    t.after(() => listener.destroy());
    for (const subscribe of ["subscribe", "sSubscribe"]) {
      assert.match(await new Promise((resolve) => listener[subscribe](key, resolve)), /^\d+ 1011$/);
    }
  });
}
