// Tests the package in clients/javascript, as installed. ../run.sh runs it.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { createHash, randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import net from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import IORedis from "ioredis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { createClient, createCluster, ErrorReply, WatchError } from "redis";
import { Mutex } from "redis-semaphore";
import * as forIORedis from "regrid-redis/ioredis";
import * as forNodeRedis from "regrid-redis/node-redis";
import { startRig } from "./rig.js";

const host = "127.0.0.1";
const ca = readFileSync(process.env.SECURE_CA);
const password = process.env.SECURE_PASSWORD;
const keyPrefix = "app:";
const script = "return redis.call('INCR', KEYS[1])";

function onIORedis(t, client) {
  t.after(() => client.disconnect());
  client.defineCommand("count", { numberOfKeys: 1, lua: script });
  const values = (results) => results.map(([error, value]) => error ?? value);
  return {
    client,
    registers: forIORedis.registers(client),
    limiter: new RateLimiterRedis({ storeClient: client, points: 1e9, duration: 3600 }),
    script: (key) => client.count(key),
    pipeline: async (key) => values(await client.pipeline().get(key).incr(key).get(key).exec()),
    transaction: async (key) => values(await client.multi().incr(key).expire(key, 3600).exec()),
    async lock(key) {
      const mutex = new Mutex(client, key, { lockTimeout: 600_000, acquireAttemptsLimit: 1, acquireTimeout: 600_000 });
      await mutex.acquire();
      await mutex.release();
    },
  };
}

async function onNodeRedis(t, client) {
  t.after(() => client.destroy());
  await client.connect();
  return {
    client,
    registers: forNodeRedis.registers(client),
    limiter: new RateLimiterRedis({ storeClient: client, useRedisPackage: true, points: 1e9, duration: 3600 }),
    script: (key) => client.eval(script, { keys: [key] }),
    pipeline: (key) => client.multi().get(key).incr(key).get(key).execAsPipeline(),
    transaction: (key) => client.multi().incr(key).expire(key, 3600).exec(),
  };
}

async function secureClients(t, port) {
  const io = { tls: { ca }, password };
  const socket = { tls: true, ca };
  const cluster = { rootNodes: [{ socket: { host, port } }], defaults: { socket, password }, keyPrefix };
  return [
    onIORedis(t, new IORedis(port, host, forIORedis.exactlyOnce({ ...io, keyPrefix }))),
    onIORedis(t, new IORedis.Cluster([{ host, port }], forIORedis.exactlyOnce({ redisOptions: io, keyPrefix }))),
    await onNodeRedis(t, createClient(forNodeRedis.exactlyOnce({ url: `rediss://${host}:${port}`, socket, password, keyPrefix }))),
    await onNodeRedis(t, createCluster(forNodeRedis.exactlyOnce(cluster))),
  ];
}

/** Adds 1 to each of its keys in every way. The round's number is what the worker's own key must hold. */
async function round(grid, shared, own, number) {
  await grid.client.incr(`${shared}:plain`);
  await grid.script(`${shared}:script`);
  await grid.transaction(`${shared}:transaction`);
  await grid.registers.add(`${shared}:register`, 1);
  await grid.limiter.consume(shared);
  assert.deepEqual(await grid.pipeline(own), [number ? String(number) : null, number + 1, String(number + 1)]);
  assert.ok(await (await grid.registers.acquire(`${own}:lease`, "me", 600_000)).release());
  await grid.lock?.(own);
}

test("counts are exact through kills and freezes", async (t) => {
  const rig = await startRig(t, "-creds", process.env.SECURE_CREDS);
  const grids = [...(await secureClients(t, rig.ports[0])), ...(await secureClients(t, rig.ports[1]))];
  const workers = grids.flatMap((grid, i) => Array.from({ length: 8 }, () => ({ grid, shared: `c${i}`, rounds: 0 })));
  let [running, longest] = [true, 0];
  t.after(() => (running = false));
  const work = Promise.all(
    workers.map(async (worker) => {
      for (const own = randomUUID(); running; worker.rounds++) {
        const began = performance.now();
        await round(worker.grid, worker.shared, own, worker.rounds);
        longest = Math.max(longest, performance.now() - began);
      }
    }),
  );
  for (const fault of ["thaw 0", "kill 0", "mend", "freeze 1", "thaw 1"]) {
    await Promise.race([work, rig.cause(fault)]);
    const goals = workers.map((worker) => worker.rounds + 3);
    while (workers.some((worker, i) => worker.rounds < goals[i])) await Promise.race([work, sleep(10)]);
    t.diagnostic(`${fault}: the longest round took ${Math.round(longest)} ms`);
    longest = 0;
  }
  running = false;
  await work;
  for (const [i, grid] of grids.entries()) {
    const rounds = workers.filter((worker) => worker.grid === grid).reduce((sum, worker) => sum + worker.rounds, 0);
    for (const way of ["plain", "script", "transaction", "register"]) {
      assert.equal(await grid.client.get(`c${i}:${way}`), String(rounds), `client ${i}, ${way}`);
    }
    assert.equal((await grid.limiter.get(`c${i}`)).consumedPoints, rounds);
  }
});

test("each fault on its own", async (t) => {
  const rig = await startRig(t);
  const direct = await onNodeRedis(t, createClient(forNodeRedis.exactlyOnce({ socket: { host, port: rig.ports[2] } })));
  const check = (name, body) =>
    t.test(name, async (t) => {
      const grid = await onNodeRedis(t, createClient(forNodeRedis.exactlyOnce({ socket: { host, port: rig.proxy } })));
      await grid.client.ping();
      await body(grid, randomUUID(), t);
      await rig.cause("mend");
    });

  await check("lost replies are the first replies", async (grid, key) => {
    const sha = await grid.client.scriptLoad(script);
    await rig.cause("deafen");
    const replies = [grid.pipeline(key), grid.client.evalSha(sha, { keys: [key] }), grid.transaction(key), grid.client.get(key)];
    assert.deepEqual(await Promise.all(replies), [[null, 1, "1"], 2, [3, 1], "3"]);
  });

  await check("a script that only the lost node knew is resolved", async (grid, key, t) => {
    const source = `${script} -- ${key}`;
    const loader = await onNodeRedis(t, createClient({ socket: { host, port: rig.ports[0] } }));
    await assert.rejects(loader.client.evalRo(source, { keys: [key] })); // the node remembers it, and SCRIPT LOAD would tell all
    await rig.cause("deafen");
    assert.equal(await grid.client.evalSha(createHash("sha1").update(source).digest("hex"), { keys: [key] }), 1);
  });

  await check("a watch outlives its node", async (grid, key) => {
    await grid.client.watch(key);
    await rig.cause("deafen");
    assert.deepEqual(await grid.transaction(key), [1, 1]);
    await grid.client.watch(key);
    await direct.client.incr(key);
    await assert.rejects(grid.transaction(key), WatchError);
    await assert.rejects(grid.client.watch([key, "other"]));
    await assert.rejects(grid.transaction(key), /EXECABORT/);
    assert.equal(await grid.client.get(key), "2");
  });

  await check("a watch outlives a socket that node-redis does not notice", async (grid, key) => {
    await grid.client.sendCommand(["WATCH", key]);
    await direct.client.incr(key);
    await grid.client.close();
    await grid.client.connect();
    await assert.rejects(grid.transaction(key), WatchError);
    assert.equal(await grid.client.get(key), "1");
  });

  await check("a watch outlives a socket that ends during another", async (_, key, t) => {
    const { client } = onIORedis(t, new IORedis(rig.ports[0], host, forIORedis.exactlyOnce()));
    await client.watch(key);
    const again = Promise.all([client.watch(key), once(client, "ready")]);
    client.disconnect(true);
    await again;
    await direct.client.incr(key);
    assert.equal(await client.multi().incr(key).exec(), null);
  });

  await check("a subscriber that keeps sending commands is told of an outage", async (_, key, t) => {
    const options = forNodeRedis.exactlyOnce({ socket: { host, port: rig.ports[0] } }, { timeout: 2000 });
    const { client } = await onNodeRedis(t, createClient(options).on("error", () => {}));
    await client.subscribe(key, () => {});
    const told = once(client, "error", { signal: AbortSignal.timeout(60_000) });
    const unanswered = [];
    const beats = setInterval(() => client.incr(key).catch((error) => error instanceof ErrorReply || unanswered.push(error)), 100);
    t.after(() => clearInterval(beats));
    await rig.cause("freeze 1");
    await rig.cause("freeze 2");
    assert.match(String(await told), /CLUSTERDOWN/);
    await sleep(0);
    assert.deepEqual(unanswered, [], "ioredis would send these on its next connection");
  });

  await check("registers and leases", async ({ registers }, key) => {
    const { version } = await registers.set(key, "10", { ifVersion: 0, ttl: 600_000 });
    assert.deepEqual(await registers.add(key, 5, { max: 12 }), { applied: false, version, number: 10 });
    const patched = await registers.patch(key, 1, "1", { ifVersion: version });
    assert.deepEqual(await registers.wait(key, version, 60_000), { version: patched.version, value: "11" });
    assert.equal((await registers.delete(key, { ifVersion: version })).applied, false);
    assert.equal((await registers.delete(key)).applied, true);
    assert.deepEqual(await registers.get(key), { version: 0, value: null });

    await rig.cause("deafen");
    const lease = await registers.acquire(key, "me", 60_000);
    assert.ok(lease.remaining() > 0 && lease.remaining() < 59_600, "the stopwatch counts from the first attempt");
    assert.equal(await registers.acquire(key, "other", 60_000), null);
    assert.ok((await lease.renew(600_000)) && lease.remaining() > 60_000);
    await registers.delete(key);
    assert.deepEqual([await lease.renew(600_000), lease.remaining(), await lease.release()], [false, 0, false]);
  });

  await check("a connection that has subscribed still writes once", async ({ client }, key, t) => {
    const heard = new Promise((resolve) => client.subscribe(key, (message) => message.endsWith(" 1") && resolve()));
    await rig.cause("deafen");
    assert.equal(await client.incr(key), 1);
    await heard;
    await assert.rejects(client.subscribe("k".repeat(2000), assert.fail), /at most 1024 bytes/);
    await client.unsubscribe();

    const other = onIORedis(t, new IORedis(rig.ports[1], host, forIORedis.exactlyOnce({ protocol: 2 }))).client;
    const [[channel], count] = await Promise.all([once(other, "message"), other.subscribe(key, `${key}2`)]);
    assert.deepEqual([channel.slice(0, key.length), count, await other.ping()], [key, 2, ["pong", ""]]);
    assert.equal(await other.unsubscribe(), 0);
    assert.equal(await other.incr(key), 2);
  });

  await check("binary values come back whole, or not at all", async (grid, key, t) => {
    const bytes = Buffer.from("ff00c8", "hex");
    for (const { registers } of [grid, onIORedis(t, new IORedis(rig.ports[1], host, forIORedis.exactlyOnce()))]) {
      await registers.set(key, bytes);
      assert.deepEqual((await registers.getBuffer(key)).value, bytes);
      await assert.rejects(registers.get(key), /getBuffer/);
    }
  });

  await check("duplicates give their writes ids too", async ({ client }, key, t) => {
    const socket = { host, port: rig.ports[1] };
    const cluster = createCluster(forNodeRedis.exactlyOnce({ rootNodes: [{ socket }] }));
    const ioCluster = new IORedis.Cluster([socket], forIORedis.exactlyOnce({ lazyConnect: true }));
    const copies = [
      await onNodeRedis(t, client.duplicate({ socket })),
      await onNodeRedis(t, cluster.duplicate({ defaults: { socket: { connectTimeout: 9000 } } })),
      onIORedis(t, ioCluster.duplicate([], { redisOptions: { connectTimeout: 9000 } })),
    ];
    for (const [i, copy] of copies.entries()) assert.equal(await copy.client.incr(key), i + 1);
  });

  await check("a lease's line is shared with clients that have no keyPrefix", async ({ client, registers }, key, t) => {
    const prefixed = onIORedis(t, new IORedis(rig.ports[1], host, forIORedis.exactlyOnce({ keyPrefix }))).registers;
    const first = await registers.acquire(keyPrefix + key, "first", 600_000);
    const second = prefixed.withLease(key, "second", 600_000, async (lease) => lease.token);
    while (!(await client.exists(`regrid-line:{${keyPrefix}${key}}`))) await Promise.race([second, sleep(10)]);
    await first.release();
    assert.ok((await second) > first.token);
  });

  await check("ioredis's own timers and auto-pipelining stay out of the way", async (grid, key, t) => {
    const original = onIORedis(t, new IORedis(rig.proxy, host, forIORedis.exactlyOnce({ enableAutoPipelining: true }, { timeout: 30_000 })));
    await Promise.all([original.client.set(key, "1"), original.registers.set(key, "2")]);
    assert.equal(await grid.client.get(key), "2");
    const copy = onIORedis(t, original.client.duplicate({ socketTimeout: 100, commandTimeout: 200 })).client;
    await once(copy, "ready");
    await rig.cause("deafen");
    assert.equal(await copy.incr(key), 3);
    assert.equal(await copy.call("ACL", "WHOAMI"), "default");
    assert.equal(await copy.watch(key, key), "OK");
  });

  await check("ioredis's blockingTimeout drops no element", async (_, key, t) => {
    const { client } = onIORedis(t, new IORedis(rig.proxy, host, forIORedis.exactlyOnce({ blockingTimeout: 50 })));
    const popped = client.blpop(key, 0);
    await sleep(300);
    await onIORedis(t, client.duplicate()).client.rpush(key, "a");
    assert.deepEqual(await popped, [key, "a"]);
  });

  await check("reconnectOnError does not send a write in doubt again", async (_, key, t) => {
    const options = forIORedis.exactlyOnce({ reconnectOnError: () => 2 }, { timeout: 400, discover: false });
    const { client } = onIORedis(t, new IORedis(rig.proxy, host, options).on("error", () => {}));
    await new Promise((resolve) => client.once("ready", resolve));
    await rig.cause("deafen");
    await assert.rejects(client.incr(key), /UNKNOWN/);
  });

  await check("an id of any bytes comes back in its error", async (_, key, t) => {
    const { client, registers } = onIORedis(t, new IORedis(rig.ports[0], host, forIORedis.exactlyOnce({}, { timeout: 30_000 })));
    const own = Buffer.from(`\xe1\x90\xff:${Date.now()}000`, "latin1");
    const error = await client.call("ONCE", own, "EVALSHA", "0".repeat(40), 1, key).catch((error) => error);
    assert.deepEqual(forIORedis.unknownId(error), own);
    await client.call("ONCE", own, "INCR", key);
    for (const name of [error, own]) assert.deepEqual(await registers.resolve(key, name), { ran: true, reply: 1 });
  });

  await check("a cluster client sees one node", async (_, key, t) => {
    const roots = rig.ports.map((port) => ({ host, port }));
    const { client } = onIORedis(t, new IORedis.Cluster(roots, forIORedis.exactlyOnce()));
    await client.incr(key);
    assert.equal(client.nodes().length, 1);
    const options = forNodeRedis.exactlyOnce({ rootNodes: roots.map((socket) => ({ socket })) });
    const shown = new Set();
    for (const root of options.rootNodes) {
      const cluster = await onNodeRedis(t, createCluster({ ...options, rootNodes: [root] }));
      for (const master of cluster.client.masters) shown.add(master.address);
    }
    assert.equal(shown.size, 1, "at another address, node-redis would destroy the client that has writes under way");
  });

  await check("a client knows other nodes once it has connected", async (_, key, t) => {
    const quiet = { socket: { host, port: rig.ports[0] }, RESP: 2, disableClientInfo: true };
    const { client } = await onNodeRedis(t, createClient(forNodeRedis.exactlyOnce(quiet, { timeout: 30_000 })));
    await rig.cause("kill 0");
    assert.equal(await client.incr(key), 1);

    const waiting = new IORedis(rig.ports[0], host, forIORedis.exactlyOnce({ commandTimeout: 200, maxRetriesPerRequest: null }));
    onIORedis(t, waiting.on("error", () => {}));
    await assert.rejects(waiting.incr(key), /Command timed out/);
    await rig.cause("mend");
    if (waiting.status !== "ready") await new Promise((resolve) => waiting.once("ready", resolve));
    await waiting.quit().catch(() => {});
    assert.equal(await client.get(key), "1");
  });

  await t.test("unsafe modes are refused", () => {
    assert.throws(() => new IORedis(forIORedis.exactlyOnce({ path: "regrid.sock", lazyConnect: true })), /Unix sockets/);
    assert.throws(() => new IORedis(forIORedis.exactlyOnce({ sentinels: [], name: "main", lazyConnect: true })), /Sentinel/);
    assert.throws(() => forNodeRedis.exactlyOnce({ socket: { path: "regrid.sock" } }), /Unix sockets/);
    assert.throws(() => forNodeRedis.exactlyOnce({ commandOptions: { rejectInFlight: true } }), /rejectInFlight/);
    const alone = 'import { exactlyOnce } from "regrid-redis/node-redis"; exactlyOnce();';
    assert.match(spawnSync(process.execPath, ["--input-type=module", "-e", alone], { encoding: "utf8" }).stderr, /keep it out of bundles/);
  });

  await t.test("connections end as usual", async (t) => {
    const { client } = onIORedis(t, new IORedis(rig.ports[0], host, forIORedis.exactlyOnce()));
    const [key, large] = [randomUUID(), "é\r\n".repeat(1 << 18)];
    await client.set(key, large);
    assert.equal(await client.getdel(key), large);
    const counted = Promise.all(Array.from({ length: 3000 }, () => client.incr(key)));
    client.disconnect(true);
    assert.equal((await counted).at(-1), 3000);
    assert.equal(await client.get(key), "3000");
    assert.equal(await client.quit(), "OK");

    await rig.cause("kill 0");
    const options = { socket: { host, port: rig.ports[0], reconnectStrategy: false } };
    await assert.rejects(createClient(forNodeRedis.exactlyOnce(options)).on("error", () => {}).connect(), /ECONNREFUSED/);
    const seeded = await onNodeRedis(t, createClient(forNodeRedis.exactlyOnce(options, { nodes: [`${host}:${rig.ports[1]}`] })));
    assert.equal(await seeded.client.get(key), "3000");
  });
});

test("a short connectTimeout still reaches the other nodes", { timeout: 60_000 }, async (t) => {
  const frozen = net.createServer((socket) => socket.on("error", () => {}).resume());
  await once(frozen.listen(0, host), "listening");
  t.after(() => frozen.close());
  const options = { host, port: frozen.address().port, connectTimeout: 400, maxRetriesPerRequest: null, retryStrategy: () => 10 };
  const client = new IORedis(forIORedis.exactlyOnce(options, { nodes: [`${host}:${process.env.OPEN_PORT}`] })).on("error", () => {});
  t.after(() => client.disconnect());
  assert.equal(await client.ping(), "PONG");
});
