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

// Each node is { size(), scan(pattern) }.
async function checkNoKeyIsMissed(t, client, nodes) {
  const [plain, prefix] = [new IORedis(port, host), randomUUID()];
  t.after(() => plain.disconnect());
  const keys = Array.from({ length: 100 }, (_, i) => `${prefix}:${i}`).sort();
  await Promise.all(keys.map((key) => client.set(key, "1")));
  assert.equal(nodes.length, 3);
  for (const node of nodes) {
    const listed = [];
    for await (const page of node.scan(`${prefix}:*`)) listed.push(...page);
    assert.deepEqual(listed.sort(), keys);
  }
  const counts = await Promise.allSettled(nodes.map((node) => node.size()));
  assert.ok(counts.some(({ reason }) => /plain client/.test(reason?.message)));
  assert.equal(await plain.del(keys), keys.length);
}

test("ioredis gets every key from each node, and no sum", async (t) => {
  const client = new IORedis.Cluster([{ host, port }]);
  t.after(() => client.disconnect());
  await client.ping();
  const nodes = client.nodes("master").map((node) => ({ size: () => node.dbsize(), scan: (match) => node.scanStream({ match, count: 1000 }) }));
  await checkNoKeyIsMissed(t, client, nodes);
});

test("node-redis gets every key from each node, and no sum", async (t) => {
  const client = await createCluster({ rootNodes: [{ url: `redis://${host}:${port}` }] }).connect();
  t.after(() => client.destroy());
  const connections = await Promise.all(client.masters.map((master) => client.nodeClient(master)));
  const nodes = connections.map((node) => ({ size: () => node.dbSize(), scan: (MATCH) => node.scanIterator({ MATCH, COUNT: 1000 }) }));
  await checkNoKeyIsMissed(t, client, nodes);
});

async function countDifferentKeys(client) {
  const pages = await Promise.all(client.nodes("master").map((node) => node.scanStream({ count: 1000 }).toArray()));
  return new Set(pages.flat(2)).size;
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
  assert.equal(await countDifferentKeys(client), 30);
  // Until it has the node back, ioredis sends each of that node's commands to another at random, and so keeps no order.
  for (let i = 0; client.nodes("master").length !== 3; i++) {
    assert.equal(await client.get(`key:${i % 30}`), "3");
    await sleep(50, undefined, { signal: t.signal });
  }
  await addToAll();
  assert.equal(await countDifferentKeys(client), 30);
});

test("an ioredis that has lost a node keeps its WATCH", { timeout: 120_000 }, async (t) => {
  const rig = await startRig(t, "-stock");
  const rival = new IORedis(rig.ports[0], host);
  const clients = Array.from({ length: 12 }, () => new IORedis.Cluster([{ host, port: rig.ports[0] }]).on("error", () => {}));
  t.after(() => [rival, ...clients].forEach((client) => client.disconnect()));
  await Promise.all(clients.map((client) => client.ping().then(() => Promise.all(client.nodes("master").map((node) => node.ping())))));
  await rig.cause("kill 1");
  await rig.cause("mend");
  // No slot may move between a WATCH and its EXEC.
  while ((await rival.cluster("SLOTS")).length !== 3 || new Set((await rival.cluster("SLOTS")).map((run) => run[2][2])).size !== 3) {
    await sleep(50, undefined, { signal: t.signal });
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
  const count = () => countDifferentKeys(client);
  const counterSeenBy = async (node) => {
    const plain = new IORedis(rig.ports[node], host, { disableClientInfo: true }); // or it is shown no counter
    const slots = await plain.cluster("SLOTS").finally(() => plain.disconnect());
    return rig.ports.indexOf(slots[0][2][1]);
  };
  for (let i = 0; i < 30; i++) await client.set(`key:${i}`, "1");
  assert.equal(await count(), 30);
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
  assert.equal(counted, 30);
});
