// Tests that followers outlast an outage, with stock libraries too. ../run.sh runs it.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import IORedis from "ioredis";
import { createClient } from "redis";
import { exactlyOnce } from "regrid-redis/ioredis";
import { startRelay, startRig } from "./rig.js";

async function until(holds) {
  for (const deadline = Date.now() + 60_000; !holds(); await sleep(10)) assert.ok(Date.now() < deadline, `never ${holds}`);
}

test("followers of a prefix and a key are current again after their libraries have subscribed anew in an outage", async (t) => {
  const rig = await startRig(t, "-stock");
  const address = { host: "127.0.0.1", port: rig.ports[0] };
  const writer = new IORedis(exactlyOnce(address, { timeout: 60_000 }));
  const ioredis = { plain: new IORedis(address), cluster: new IORedis.Cluster([address]), package: new IORedis(exactlyOnce(address, { timeout: 2000 })) };
  const nodeRedis = await createClient({ socket: address }).on("error", () => {}).connect();
  t.after(() => nodeRedis.destroy());
  const heard = {};
  const note = (name) => (key, state) => (heard[`${name} ${key}`] = state.split(" ")[1]);
  for (const [name, client] of Object.entries(ioredis)) {
    t.after(() => client.disconnect());
    client.on("error", () => {}).on("message", note(name)).on("pmessage", (_, key, state) => note(name)(key, state));
    await client.subscribe("key");
    await client.psubscribe("{p}*");
  }
  t.after(() => writer.disconnect());
  await nodeRedis.subscribe("key", (state, key) => note("node-redis")(key, state));
  await nodeRedis.pSubscribe("{p}*", (state, key) => note("node-redis")(key, state));
  const spread = async (value) => {
    for (const key of ["key", "{p}a"]) await writer.set(key, value);
    await until(() => Object.values(heard).filter((last) => last === value).length === 8);
  };
  await spread("old");

  let [closes, errors] = [0, 0];
  ioredis.plain.on("close", () => closes++);
  for (const node of [1, 2]) await rig.cause(`kill ${node}`);
  ioredis.package.on("error", () => errors++).disconnect(true);
  await until(() => closes >= 3 && errors >= 3);
  await rig.cause("mend");
  await spread("new");
});

test("a channel that was confirmed in an outage gets an error once a node has it, and a key gets none", async (t) => {
  const rig = await startRig(t);
  const client = new IORedis(exactlyOnce({ host: "127.0.0.1", port: rig.ports[0] }, { timeout: 2000 }));
  t.after(() => client.disconnect());
  const [missed, heard] = [[], []];
  client.on("error", ({ message }) => message.includes("were missed") && missed.push(message)).on("message", (key) => heard.push(key));
  await until(() => client.status === "ready");
  for (const node of [0, 1, 2]) await rig.cause(`freeze ${node}`);
  await client.subscribe("key", "redisson_news");
  await rig.cause("mend");
  await until(() => missed.length > 0 && heard.includes("key"));
  assert.deepEqual(missed, ["ERR messages of the channel were missed: redisson_news"]);
});

test("an unsubscription hides no message of a node that has fallen silent", async (t) => {
  const rig = await startRig(t);
  const relay = await startRelay(t, rig.ports[0]);
  const [client, publisher] = [relay.port, rig.ports[1]].map((port) => new IORedis(exactlyOnce({ host: "127.0.0.1", port }, { timeout: 60_000 })));
  t.after(() => [client, publisher].forEach((each) => each.disconnect()));
  const heard = [];
  await client.on("message", (_, message) => heard.push(message)).subscribe("redisson_news");
  await publisher.publish("redisson_news", "first");
  await until(() => heard.length > 0);
  relay.gate = () => new Promise(() => {});
  await publisher.publish("redisson_news", "last");
  await client.unsubscribe("redisson_news");
  assert.deepEqual(heard, ["first", "last"]);
});

test("a channel that was confirmed in an outage gets its error though it is left before a node has it", async (t) => {
  const rig = await startRig(t);
  const client = new IORedis(exactlyOnce({ host: "127.0.0.1", port: rig.ports[0] }, { timeout: 2000 }));
  t.after(() => client.disconnect());
  const missed = [];
  client.on("error", ({ message }) => message.includes("were missed") && missed.push(message));
  await until(() => client.status === "ready");
  for (const node of [0, 1, 2]) await rig.cause(`freeze ${node}`);
  await client.subscribe("redisson_news");
  await client.unsubscribe("redisson_news");
  await rig.cause("mend");
  assert.deepEqual(missed, ["ERR messages of the channel were missed: redisson_news"]);
});

test("unsubscriptions that wait together share one timeout", async (t) => {
  const rig = await startRig(t);
  const client = new IORedis(exactlyOnce({ host: "127.0.0.1", port: rig.ports[0] }, { timeout: 3000 }));
  t.after(() => client.disconnect());
  const [names, missed] = [[0, 1, 2, 3].map((n) => `redisson_${n}`), []];
  client.on("error", ({ message }) => missed.push(message.includes("were missed")));
  await client.subscribe(...names);
  for (const node of [0, 1, 2]) await rig.cause(`kill ${node}`);
  await Promise.all(names.map((name) => client.unsubscribe(name)));
  assert.deepEqual(missed.slice(missed.indexOf(true)), [true, true, true, true], "no outage is reported between them");
});
