// Stock cluster clients send SCAN and DBSIZE to every node. ../run.sh starts the cluster and runs this.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import IORedis from "ioredis";
import { createCluster } from "redis";

const host = "127.0.0.1";
const port = Number(process.env.OPEN_PORT);

// Each node is { size(), scan(pattern) }. Other tests' keys may expire meanwhile.
async function checkEachKeyComesOnce(t, client, nodes) {
  const [plain, prefix] = [new IORedis(port, host), randomUUID()];
  t.after(() => plain.disconnect());
  const keys = Array.from({ length: 100 }, (_, i) => `${prefix}:${i}`).sort();
  await Promise.all(keys.map((key) => client.set(key, "1")));
  assert.equal(nodes.length, 3);
  const listed = [];
  for (const node of nodes) {
    for await (const page of node.scan(`${prefix}:*`)) listed.push(...page);
  }
  assert.deepEqual(listed.sort(), keys);
  const before = await plain.dbsize();
  const counted = (await Promise.all(nodes.map((node) => node.size()))).reduce((a, b) => a + b);
  assert.ok(counted <= before && counted >= (await plain.dbsize()), `${counted} of ${before}`);
  assert.equal(await plain.del(keys), keys.length);
}

test("ioredis gets each key once", async (t) => {
  const client = new IORedis.Cluster([{ host, port }]);
  t.after(() => client.disconnect());
  await client.ping();
  const nodes = client.nodes("master").map((node) => ({ size: () => node.dbsize(), scan: (match) => node.scanStream({ match, count: 1000 }) }));
  await checkEachKeyComesOnce(t, client, nodes);
});

test("node-redis gets each key once", async (t) => {
  const client = await createCluster({ rootNodes: [{ url: `redis://${host}:${port}` }] }).connect();
  t.after(() => client.destroy());
  const connections = await Promise.all(client.masters.map((master) => client.nodeClient(master)));
  const nodes = connections.map((node) => ({ size: () => node.dbSize(), scan: (MATCH) => node.scanIterator({ MATCH, COUNT: 1000 }) }));
  await checkEachKeyComesOnce(t, client, nodes);
});
