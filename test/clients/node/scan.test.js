// Stock cluster clients send SCAN and DBSIZE to every node. ../run.sh starts the cluster and runs this.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import IORedis from "ioredis";
import { createCluster } from "redis";
import { startRig } from "./rig.js";

const host = "127.0.0.1";
const port = Number(process.env.OPEN_PORT);

// Each node is { size(), scan(pattern) }. Other tests' keys may expire meanwhile.
async function checkNoKeyIsMissed(t, client, nodes) {
  const [plain, prefix] = [new IORedis(port, host), randomUUID()];
  t.after(() => plain.disconnect());
  const keys = Array.from({ length: 100 }, (_, i) => `${prefix}:${i}`).sort();
  await Promise.all(keys.map((key) => client.set(key, "1")));
  for (const node of nodes) {
    const listed = [];
    for await (const page of node.scan(`${prefix}:*`)) listed.push(...page);
    assert.deepEqual(listed.sort(), keys);
  }
  const before = await plain.dbsize();
  const counts = await Promise.allSettled(nodes.map((node) => node.size()));
  const given = counts.filter(({ reason }) => !/plain client/.test(reason?.message)).map(({ value }) => value);
  assert.equal(given.length, 1);
  assert.ok(given[0] <= before && given[0] >= (await plain.dbsize()), `${given[0]} of ${before}`);
  assert.equal(await plain.del(keys), keys.length);
}

test("ioredis gets each key once", async (t) => {
  const client = new IORedis.Cluster([{ host, port }]);
  t.after(() => client.disconnect());
  await client.ping();
  const nodes = client.nodes("master").map((node) => ({ size: () => node.dbsize(), scan: (match) => node.scanStream({ match, count: 1000 }) }));
  assert.equal(nodes.length, 1);
  await checkNoKeyIsMissed(t, client, nodes);
});

test("node-redis gets every key from each node, and no sum", async (t) => {
  const client = await createCluster({ rootNodes: [{ url: `redis://${host}:${port}` }] }).connect();
  t.after(() => client.destroy());
  const connections = await Promise.all(client.masters.map((master) => client.nodeClient(master)));
  const nodes = connections.map((node) => ({ size: () => node.dbSize(), scan: (MATCH) => node.scanIterator({ MATCH, COUNT: 1000 }) }));
  assert.equal(nodes.length, 4); // One node is listed by both of its ports.
  await checkNoKeyIsMissed(t, client, nodes);
});

/** Returns what the nodes' scans add up to, and their counts. */
async function listAndCount(client) {
  await client.ping(); // It has no nodes while it connects.
  const nodes = client.nodes("master");
  const pages = await Promise.all(nodes.map((node) => node.scanStream({ count: 1000 }).toArray()));
  const counts = await Promise.all(nodes.map((node) => node.dbsize()));
  return [pages.flat(2).length, counts.reduce((a, b) => a + b, 0)];
}

test("an ioredis that has lost a node misses no key, and finds the node again", { timeout: 120_000 }, async (t) => {
  const rig = await startRig(t, "-stock");
  const client = new IORedis.Cluster([{ host, port: rig.ports[0] }]).on("error", () => {});
  t.after(() => client.disconnect());
  let added = 0;
  const addToAll = async () => {
    for (let i = 0; i < 30; i++) {
      const replies = [await client.incr(`key:${i}`), ...(await Promise.all([client.incr(`key:${i}`), client.incr(`key:${i}`)]))];
      assert.deepEqual(replies, [added + 1, added + 2, added + 3]);
    }
    added += 3;
  };
  await addToAll();
  await rig.cause("kill 0");
  await rig.cause("mend");
  assert.deepEqual(await listAndCount(client), [30, 30]);
  await addToAll();
  assert.deepEqual(await listAndCount(client), [30, 30]);
});

test("an ioredis keeps its WATCH while nodes restart and slots move, whether or not it names its library", { timeout: 120_000 }, async (t) => {
  const rig = await startRig(t, "-stock");
  const rival = new IORedis(rig.ports[0], host);
  const clients = Array.from({ length: 12 }, (_, n) => new IORedis.Cluster([{ host, port: rig.ports[0] }], { redisOptions: { disableClientInfo: n % 2 === 0 } }).on("error", () => {}));
  t.after(() => [rival, ...clients].forEach((client) => client.disconnect()));
  await Promise.all(clients.map((client) => client.ping().then(() => Promise.all(client.nodes("master").map((node) => node.ping())))));
  for (const [n, client] of clients.entries()) {
    await client.watch(`key:${n}`);
    await rival.set(`key:${n}`, "the rival's");
  }
  await rig.cause("kill 1");
  await rig.cause("mend");
  for (const [n, client] of clients.entries()) {
    assert.equal(await client.multi().set(`key:${n}`, "stale").exec(), null);
  }
  for (const client of clients) {
    for (let i = 0; i < 30; i++) {
      await client.watch(`key:${i}`);
      await rival.set(`key:${i}`, "the rival's");
      assert.equal(await client.multi().set(`key:${i}`, "stale").exec(), null);
    }
  }
});

test("an idle ioredis misses no key after two restarts and a freeze", { timeout: 120_000 }, async (t) => {
  const rig = await startRig(t, "-stock");
  const client = new IORedis.Cluster([{ host, port: rig.ports[0] }]).on("error", () => {});
  t.after(() => client.disconnect());
  const count = () => listAndCount(client);
  const counterSeenBy = async (node) => {
    const plain = new IORedis(rig.ports[node], host);
    const slots = await plain.cluster("SLOTS").finally(() => plain.disconnect());
    return rig.ports.indexOf(slots[0][2][1]);
  };
  for (let i = 0; i < 30; i++) await client.set(`key:${i}`, "1");
  assert.deepEqual(await count(), [30, 30]);
  for (const fault of ["kill", "kill", "freeze"]) {
    const counter = await counterSeenBy(0);
    await rig.cause(`${fault} ${counter}`);
    while ((await counterSeenBy((counter + 1) % 3)) === counter) await sleep(50, undefined, { signal: t.signal });
    await rig.cause("mend");
    for (const node of rig.ports.keys()) {
      while ((await counterSeenBy(node)) === counter) await sleep(50, undefined, { signal: t.signal });
    }
  }
  let counted;
  while ((counted = await count().catch(() => null)) === null) await sleep(50, undefined, { signal: t.signal });
  assert.deepEqual(counted, [30, 30]);
});
