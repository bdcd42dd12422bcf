// Tests what the package keeps true while a library opens and closes its sockets. ../run.sh runs it.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { build } from "esbuild";
import IORedis from "ioredis";
import { createClient, createClientPool, createCluster, WatchError } from "redis";
import * as forIORedis from "regrid-redis/ioredis";
import * as forNodeRedis from "regrid-redis/node-redis";
import { Mirrors } from "../../../clients/javascript/src/mirrors.js";
import { startRelay, startRig } from "./rig.js";

const host = "127.0.0.1";
const patient = { timeout: 60_000, discover: false };
const never = new Promise(() => {});
const next = (emitter, event) => new Promise((resolve) => emitter.once(event, resolve));

async function until(holds) {
  for (const deadline = Date.now() + 60_000; !(await holds()); await sleep(10)) assert.ok(Date.now() < deadline, `never ${holds}`);
}

function closing(t, client) {
  t.after(() => (client.destroy ? client.isOpen && client.destroy() : client.disconnect()));
  return client.on("error", () => {});
}

test("sockets", async (t) => {
  const rig = await startRig(t);
  const direct = closing(t, new IORedis(rig.ports[0], host, forIORedis.exactlyOnce({}, { timeout: 60_000 })));
  const check = (name, body) =>
    t.test(name, { timeout: 120_000 }, async (t) => {
      const relay = await startRelay(t, rig.ports[0]);
      await body(t, relay, { host, port: relay.port }, randomUUID());
    });

  /** Has a Cluster connect anew while its old socket waits for the reply to a command with that word. */
  async function reconnectBehind(client, relay, word) {
    relay.gate = (sent) => sent.includes(word) && sleep(300);
    client.disconnect();
    await client.connect();
  }

  await check("a Cluster's EXEC has the WATCH of a socket that is still draining", async (t, relay, address, key) => {
    for (const watches of [1, 2]) {
      const client = closing(t, new IORedis.Cluster([address], forIORedis.exactlyOnce({}, patient)));
      await client.set(key, 0);
      if (watches === 2) await client.watch(key);
      const [watched, slow] = [client.watch(key), client.strlen("slow")];
      await reconnectBehind(client, relay, "slow");
      await watched;
      await direct.incrby(key, 100);
      assert.equal(await client.multi().set(key, 1).exec(), null);
      await slow;
      assert.deepEqual(await client.multi().incr(`${key}:${watches}`).exec(), [[null, 1]]);
    }
  });

  await check("a Cluster's writes keep their order across its sockets", async (t, relay, address, key) => {
    const client = closing(t, new IORedis.Cluster([address], forIORedis.exactlyOnce({}, patient)));
    await client.ping();
    const earlier = [client.call("REG.WAIT", "slow", 0, 1), client.set(key, "first")];
    await reconnectBehind(client, relay, "slow");
    await Promise.all([...earlier, client.set(key, "second")]);
    assert.equal(await direct.get(key), "second");
  });

  await check("a long REG.WAIT ends with its socket", async (t, relay, address, key) => {
    const client = closing(t, new IORedis.Cluster([address], forIORedis.exactlyOnce({}, patient)));
    await client.ping();
    const waited = assert.rejects(client.call("REG.WAIT", key, 0, 3_600_000), /TRYAGAIN/);
    await reconnectBehind(client, relay, "slow");
    await waited;
  });

  await check("a duplicate of a Cluster's node has guards of its own", async (t, _, address, key) => {
    const client = closing(t, new IORedis.Cluster([address], forIORedis.exactlyOnce({}, patient)));
    await client.watch(key);
    await closing(t, client.nodes()[0].duplicate()).multi().incr(key).exec();
    assert.equal(await client.multi().incr(key).exec(), null);
  });

  await check("Clusters that are made from one copy of the options have guards of their own", async (t, _, address, key) => {
    const options = forIORedis.exactlyOnce({}, patient);
    const copy = { ...options, redisOptions: { ...options.redisOptions } };
    const [one, other] = [1, 2].map(() => closing(t, new IORedis.Cluster([address], copy)));
    await one.watch(key);
    await other.multi().incr(key).exec();
    assert.equal(await one.multi().incr(key).exec(), null);
  });

  await check("in a bundle too, though they are never connected at once", async (_, __, address, key) => {
    const program = `
      import { Cluster } from "ioredis";
      import { exactlyOnce, unknownId } from "regrid-redis/ioredis";
      const options = exactlyOnce({ lazyConnect: true }, ${JSON.stringify(patient)});
      const copy = { ...options, redisOptions: { ...options.redisOptions } };
      const [one, other] = [1, 2].map(() => new Cluster([${JSON.stringify(address)}], copy));
      const end = (client) => new Promise((resolve) => client.once("end", resolve).disconnect());
      (async () => {
        await one.watch("${key}");
        await end(one);
        await other.multi().incr("${key}").exec().catch(() => {});
        await end(other);
        await one.connect();
        console.log(await one.multi().incr("${key}").exec(), await other.call("ONCE", "till:1", "INCR", "${key}").catch(unknownId));
        await end(one);
      })();`;
    const stdin = { contents: program, resolveDir: import.meta.dirname };
    const { outputFiles } = await build({ stdin, bundle: true, platform: "node", write: false });
    const child = spawn(process.execPath, { cwd: tmpdir(), stdio: ["pipe", "pipe", "inherit"] });
    child.stdin.end(outputFiles[0].text);
    assert.equal(await text(child.stdout), "null till:1\n");
  });

  await check("a copy of ioredis that is out of the package's reach is refused", async (_, __, address) => {
    const require = createRequire(import.meta.url);
    const loaded = Object.entries(require.cache).filter(([file]) => file.includes("/ioredis/"));
    for (const [file] of loaded) delete require.cache[file];
    const { Redis, Cluster } = require("ioredis");
    Object.assign(require.cache, Object.fromEntries(loaded));
    assert.throws(() => new Redis(forIORedis.exactlyOnce(address)), /--install-links/);
    const cluster = new Cluster([address], forIORedis.exactlyOnce({ lazyConnect: true, clusterRetryStrategy: null }));
    await assert.rejects(cluster.connect(), /--install-links/);
  });

  await check("node-redis's own errors hold the caller's id, in pipelines and pools too", async (_, __, address, key) => {
    const [options, write] = [forNodeRedis.exactlyOnce({ socket: address, rootNodes: [{ socket: address }] }), ["ONCE", "tïll:1", "INCR", key]];
    const [client, pool, cluster] = [createClient(options), createClientPool(options), createCluster(options)];
    const calls = [
      ...[client, pool].flatMap((one) => [one.sendCommand(write), one.multi().get(key).addCommand(write).execAsPipeline()]),
      cluster.sendCommand(key, false, write),
      cluster.multi().addCommand(key, false, write).execAsPipeline(),
    ];
    assert.deepEqual(await Promise.all(calls.map((call) => call.catch(forNodeRedis.unknownId))), Array(6).fill("tïll:1"));
    await assert.rejects(client.incr(key), /^Error: The client is closed/);
  });

  await check("a refused WATCH does not outlast a return to node-redis's pool", async (t, _, address, key) => {
    const pool = await closing(t, createClientPool(forNodeRedis.exactlyOnce({ socket: address }, patient), { maximum: 1 })).connect();
    await pool.execute(async (client) => {
      await assert.rejects(client.watch([key, "other"]));
      await assert.rejects(client.multi().incr(key).exec(), /EXECABORT/);
      await assert.rejects(client.watch([key, "other"]));
    });
    assert.deepEqual(await pool.multi().incr(key).exec(), [1]);
  });

  await check("options that have lost the package make no client without it", async (t, _, address, key) => {
    const throughJSON = (options) => JSON.parse(JSON.stringify(options));
    const plain = forIORedis.exactlyOnce(address);
    const node = forNodeRedis.exactlyOnce({ socket: { ...address, reconnectStrategy: false } }, patient);
    for (const options of [plain, node, { defaults: node.defaults }]) assert.throws(() => structuredClone(options), /could not be cloned/);
    assert.throws(() => closing(t, new IORedis(throughJSON(plain))), /Connector/);
    assert.match(throughJSON(plain).redisOptions.Connector, /call exactlyOnce/);
    await assert.rejects(closing(t, createClient(throughJSON(node))).connect(), /call exactlyOnce/);
    assert.match(throughJSON(node).defaults.socket.localAddress, /call exactlyOnce/);
    assert.equal(throughJSON({ ...node.socket, port: 1 }).port, 1);
    const again = await closing(t, createClient(forNodeRedis.exactlyOnce(throughJSON(node), patient))).connect();
    assert.equal(await again.incr(key), 1);
    assert.equal(await closing(t, new IORedis(forIORedis.exactlyOnce(throughJSON(plain), patient))).incr(key), 2);
    assert.throws(() => closing(t, new IORedis.Cluster([address], throughJSON(plain))), /call exactlyOnce/);
    assert.equal(await closing(t, new IORedis.Cluster([address], forIORedis.exactlyOnce(throughJSON(plain), patient))).incr(key), 3);
  });

  await check("single fields of the options make no client without the package", async (t, _, address, key) => {
    const plain = forIORedis.exactlyOnce(address, patient);
    assert.throws(() => closing(t, new IORedis({ host: plain.host, port: plain.port })), /pass them whole/);
    assert.equal(await closing(t, new IORedis(plain)).incr(key), 1);
    const node = forNodeRedis.exactlyOnce({ url: `redis://${host}:${address.port}` }, patient);
    await assert.rejects(closing(t, createClient({ url: node.url })).connect(), /pass them whole/);
    createClient(node);
    const stock = [closing(t, new IORedis(address)), await closing(t, createClient({ socket: address })).connect()];
    for (const client of stock) assert.equal(await client.ping(), "PONG");
  });

  await check("options whose socket has been replaced make no client", async (t, _, address) => {
    const [io, node] = [forIORedis.exactlyOnce({}), forNodeRedis.exactlyOnce({ rootNodes: [{ socket: address }] })];
    await assert.rejects(closing(t, createClient({ ...node, socket: address })).connect(), /pass them whole/);
    await assert.rejects(closing(t, createCluster({ ...node, defaults: {} })).connect(), /pass them whole/);
    assert.throws(() => closing(t, new IORedis.Cluster([address], { ...io, redisOptions: {} })), /pass them whole/);
  });

  await check("rejectInFlight is refused for a single call too", async (t, _, socket, key) => {
    const client = await closing(t, createClient(forNodeRedis.exactlyOnce({ socket }, patient))).connect();
    const cluster = await closing(t, createCluster(forNodeRedis.exactlyOnce({ rootNodes: [{ socket }] }, patient))).connect();
    const options = { rejectInFlight: true };
    await assert.rejects(client.sendCommand(["INCR", key], options), /rejectInFlight/);
    for (const hasty of [client.withCommandOptions(options), cluster.withCommandOptions(options)]) {
      await assert.rejects(hasty.incr(key), /rejectInFlight/);
      await assert.rejects(hasty.multi().incr(key).exec(), /rejectInFlight/);
      await assert.rejects(hasty.multi().incr(key).execAsPipeline(), /rejectInFlight/);
    }
    assert.equal(await direct.exists(key), 0);
  });

  await check("a Cluster that has never connected keeps commandTimeoutIncludesOfflineQueue", async (t, relay, address, key) => {
    let open;
    const opened = new Promise((resolve) => (open = resolve));
    relay.gate = () => opened;
    const options = { commandTimeoutIncludesOfflineQueue: true, redisOptions: { commandTimeout: 500 } };
    const cluster = closing(t, new IORedis.Cluster([address], forIORedis.exactlyOnce(options, { discover: false })));
    await assert.rejects(cluster.incr(key), /timed out/);
    open();
    await until(() => cluster.ping().catch(() => false));
    assert.equal(await direct.exists(key), 0);
  });

  const libraries = {
    natMap: (t, address, options) => closing(t, new IORedis(forIORedis.exactlyOnce(JSON.parse(JSON.stringify(forIORedis.exactlyOnce({ ...address, ...options }))), { timeout: 60_000 }))),
    nodeAddressMap: (t, socket, options) => closing(t, createClient(forNodeRedis.exactlyOnce({ ...forNodeRedis.exactlyOnce({ socket, ...options }) }, { timeout: 60_000 }))).connect(),
  };
  for (const [name, open] of Object.entries(libraries)) {
    await check(`options that are wrapped again keep their ${name}`, async (t, relay, address, key) => {
      const others = await Promise.all(rig.ports.map((port) => startRelay(t, port)));
      let mapped = false;
      for (const other of others) other.gate = (sent) => void (mapped ||= sent.includes(key));
      const client = await open(t, address, { [name]: Object.fromEntries(others.map(({ port }, i) => [`${host}:${rig.ports[i]}`, { host, port }])) });
      await client.ping();
      relay.gate = (sent) => sent.includes(key) && never;
      assert.equal(await client.incr(key), 1);
      assert.ok(mapped, "it went to an address without mapping it");
    });
  }

  await check("a listener that throws ends no subscription", async (t, _, address, key) => {
    const [client, heard, uncaught] = [closing(t, new IORedis(forIORedis.exactlyOnce(address, patient))), [], []];
    process.setUncaughtExceptionCaptureCallback((error) => uncaught.push(error.message));
    t.after(() => process.setUncaughtExceptionCaptureCallback(null));
    client.on("message", (_, state) => {
      heard.push(state);
      if (state.endsWith(" 1")) throw new Error("the listener's own");
    });
    await client.subscribe(key);
    await until(() => heard.length > 0);
    for (const value of [1, 2]) {
      await direct.set(key, value);
      await until(() => heard.at(-1)?.endsWith(` ${value}`));
    }
    assert.equal(uncaught[0], "the listener's own");
  });

  await check("a subscriber skips the states that have piled up", async (t, relay, address, key) => {
    const [client, heard] = [closing(t, new IORedis(forIORedis.exactlyOnce(address, patient))), []];
    await client.on("message", (_, state) => heard.push(state)).subscribe(key);
    await until(() => heard.length > 0);
    const written = (async () => {
      for (let value = 0; value <= 100; value++) await direct.set(key, value);
    })();
    relay.gate = () => written;
    await until(() => heard.at(-1).endsWith(" 100"));
    assert.ok(heard.length < 20, `${heard.length} states came`);
  });

  for (const [kind, make] of Object.entries({
    client: (socket) => createClient(forNodeRedis.exactlyOnce({ socket }, patient)),
    cluster: (socket) => createCluster(forNodeRedis.exactlyOnce({ rootNodes: [{ socket }] }, patient)),
  })) {
    await check(`each listener of a node-redis ${kind} gets the present state`, async (t, _relay, address, key) => {
      const client = await closing(t, make(address)).connect();
      for (const [verb, name] of [["subscribe", `{${key}}`], ["sSubscribe", `{${key}}`], ["pSubscribe", `{${key}}*`]]) {
        await direct.set(`{${key}}`, "old");
        const heard = [];
        for (const turn of [0, 1, 2]) {
          if (turn === 2 && kind === "client") await client.close().then(() => client.connect());
          await client[verb](name, (state) => (heard[turn] = state));
          await until(() => heard[turn]?.endsWith(" old"));
        }
        await direct.set(`{${key}}`, "new");
        await until(() => heard.every((state) => state.endsWith(" new")));
      }
    });

    await check(`subscribes and unsubscribes of a node-redis ${kind} that nobody awaits take effect in order`, async (t, _relay, address, key) => {
      const client = await closing(t, make(address)).connect();
      // Each number is three calls, in base 5: add the first or second listener, remove either, or remove both.
      for (let number = 0; number < 5 ** 3; number++) {
        const [name, wanted, heard] = [`${key}:${number}`, new Set(), new Set()];
        const listeners = [0, 1].map((i) => (state) => state.endsWith(" new") && heard.add(i));
        const steps = [...number.toString(5).padStart(3, "0")].map(Number);
        await Promise.all(
          steps.map((step) => {
            if (step < 2) wanted.add(step);
            else for (const i of step === 4 ? [0, 1] : [step - 2]) wanted.delete(i);
            return step < 2 ? client.subscribe(name, listeners[step]) : client.unsubscribe(name, listeners[step - 2]);
          }),
        );
        await direct.set(name, "new");
        await until(() => heard.size >= wanted.size);
        await new Promise((resolve) => client.subscribe(name, resolve)); // A listener that was kept hears this too.
        assert.deepEqual([...heard].sort(), [...wanted].sort(), `after ${steps}`);
        await client.unsubscribe();
      }
    });
  }

  await check("a follower outlasts an outage in which ioredis connects anew", async (t, relay, address, key) => {
    const [client, heard] = [closing(t, new IORedis(forIORedis.exactlyOnce(address, { ...patient, timeout: 3000 }))), []];
    await direct.set(`{${key}}`, "v");
    await client.on("pmessage", (_pattern, _key, state) => heard.push(state)).psubscribe(`{${key}}*`);
    await until(() => heard.length > 0);
    relay.gate = (sent) => sent.includes("psubscribe") && never;
    client.disconnect(true);
    await next(client, "error");
    relay.gate = () => {};
    await direct.del(`{${key}}`);
    await until(() => !heard.at(-1).includes(" "));
  });

  await check("a pattern that is restored in an outage is listed anew", async (t, relay, address, key) => {
    const [client, heard] = [closing(t, new IORedis(forIORedis.exactlyOnce(address, { ...patient, timeout: 3000 }))), []];
    await direct.set(`{${key}}`, "v");
    await client.on("pmessage", (_pattern, name) => heard.push(name)).psubscribe(`{${key}}*`);
    await until(() => heard.length > 0);
    relay.gate = (sent) => sent.includes("psubscribe") && never;
    client.disconnect(true);
    await next(client, "error");
    relay.gate = () => {};
    await direct.set(`{${key}}new`, "v");
    await until(() => heard.includes(`{${key}}new`));
    await client.ping();
    assert.deepEqual(heard.slice(1).sort(), [`{${key}}`, `{${key}}new`]);
  });

  await check("a Cluster keeps a pattern that is confirmed after it has closed", async (t, relay, address, key) => {
    const [client, heard] = [closing(t, new IORedis.Cluster([address], forIORedis.exactlyOnce({}, patient))), []];
    await client.on("pmessage", (_pattern, name) => heard.push(name)).psubscribe(`{${key}}*`);
    let release;
    const released = new Promise((resolve) => (release = resolve));
    [relay.gate, relay.heard] = [(sent) => sent.includes("psubscribe") && released, ""];
    client.disconnect(true);
    await until(() => relay.heard.includes("psubscribe\r\n") && client.status === "ready");
    const ended = Promise.all([next(client.subscriber.getInstance(), "end"), next(client, "end")]);
    client.disconnect();
    release();
    await ended;
    await client.connect();
    await direct.set(`{${key}}`, "v");
    await until(() => heard.length > 0);
  });

  await check("a subscriber that a Cluster has given up tells no state behind its successor's", async (t, relay, address, key) => {
    const [client, heard] = [closing(t, new IORedis.Cluster([address], forIORedis.exactlyOnce({}, patient))), []];
    await client.on("pmessage", (_pattern, _key, state) => heard.push(state)).psubscribe(`{${key}}*`);
    await direct.set(`{${key}}`, "v");
    await until(() => heard.length > 0);
    let release;
    const released = new Promise((resolve) => (release = resolve));
    await new Promise((listed) => {
      relay.gate = (sent) => sent.includes("psubscribe") && (listed(), released);
      client.subscriber.selectSubscriber();
    });
    relay.gate = () => {};
    const ended = next(client.subscriber.getInstance(), "end");
    client.subscriber.selectSubscriber();
    await direct.del(`{${key}}`);
    await until(() => !heard.at(-1).includes(" "));
    release();
    await ended;
    assert.doesNotMatch(heard.at(-1), / v$/);
  });

  await check("a pattern that a Cluster adds as it gives its subscriber up is followed by the next", async (t, relay, address, key) => {
    const [client, heard] = [closing(t, new IORedis.Cluster([address], forIORedis.exactlyOnce({}, patient))), []];
    await client.on("pmessage", (_pattern, name) => heard.push(name)).subscribe(key);
    relay.gate = (sent) => {
      if (!sent.includes("psubscribe")) return;
      relay.gate = () => {};
      client.subscriber.selectSubscriber();
    };
    await client.psubscribe(`{${key}}*`);
    await direct.set(`{${key}}`, "v");
    await until(() => heard.length > 0);
  });

  await check("a wait ends with its time, and with its key's", async (_t, _relay, _address, key) => {
    const registers = forIORedis.registers(direct);
    const { version } = await registers.set(key, "1");
    const began = performance.now();
    assert.deepEqual(await registers.wait(key, version, 200), { version, value: "1" });
    assert.ok(performance.now() - began >= 200);
    const expiring = await registers.set(key, "2", { ttl: 500 });
    assert.deepEqual(await registers.wait(key, expiring.version, 3_600_000), { version: 0, value: null });
    await assert.rejects(registers.wait(key, undefined, 1), RangeError);
  });

  await check("a Cluster connects at its first try on a slow network", async (t, relay, address) => {
    relay.gate = () => sleep(400);
    await closing(t, new IORedis.Cluster([address], forIORedis.exactlyOnce({ lazyConnect: true }, patient))).connect();
  });

  await check("a cluster client that starts in an outage leaves an address that stays silent", async (t, relay, address, key) => {
    const other = await startRelay(t, rig.ports[1]);
    const roots = [address, { host, port: other.port }];
    relay.gate = other.gate = () => never;
    const errors = [];
    const clients = Array.from({ length: 8 }, () => closing(t, new IORedis.Cluster(roots, forIORedis.exactlyOnce({}, patient))));
    clients.push(closing(t, createCluster(forNodeRedis.exactlyOnce({ rootNodes: roots.map((socket) => ({ socket })) }, patient))));
    for (const client of clients) client.on("error", (error) => errors.push(error));
    const connected = clients.at(-1).connect();
    await sleep(2500);
    other.gate = () => {};
    await connected;
    await Promise.all(clients.map((client) => client.incr(key)));
    assert.deepEqual(errors, []);
  });

  await check("node-redis's own WatchError spends the guards", async (t, _, socket, key) => {
    const client = await closing(t, createClient(forNodeRedis.exactlyOnce({ socket }, patient))).connect();
    await client.watch(key);
    await direct.incr(key);
    await client.close();
    await client.connect();
    await assert.rejects(client.multi().incr(key).exec(), (error) => error instanceof WatchError && /reconnected/.test(error.message));
    assert.deepEqual(await client.multi().incr(key).exec(), [2]);
  });

  await check("a WATCH that node-redis drops aborts no later transaction", async (t, relay, socket, key) => {
    const client = await closing(t, createClient(forNodeRedis.exactlyOnce({ socket }, patient))).connect();
    await client.sendCommand(["WATCH", key]);
    relay.gate = (sent) => sent.includes("dropped") && never;
    const dropped = assert.rejects(client.sendCommand(["WATCH", "dropped"]));
    await until(() => relay.heard.includes("dropped"));
    client.destroy();
    await Promise.all([dropped, client.connect()]);
    assert.deepEqual(await client.multi().incr(key).exec(), [1]);
  });

  await check("the present state follows a second confirmation", async (t, relay, address, key) => {
    const client = closing(t, new IORedis(forIORedis.exactlyOnce(address, patient)));
    await Promise.all([next(client, "message"), client.subscribe(key)]);
    let release;
    const held = new Promise((resolve) => (release = resolve));
    relay.gate = () => held;
    for (const value of ["old", "new"]) await direct.set(key, value);
    relay.heard = "";
    const states = [];
    const confirmed = client.subscribe(key);
    client.stream.on("data", (bytes) => states.push(...(String(bytes).match(/subscribe|old|new/g) ?? [])));
    await until(() => relay.heard !== "");
    release();
    await confirmed;
    await until(() => states.includes("subscribe") && states.at(-1) !== "subscribe");
    assert.equal(states[states.indexOf("subscribe") + 1], "new");
  });

  /** Takes the majority from a subscriber's node until the subscriber has been told so. */
  async function blind(client) {
    await rig.cause("freeze 1");
    await rig.cause("freeze 2");
    assert.match(String(await next(client, "error")), /CLUSTERDOWN/);
    await rig.cause("mend");
  }
  const subscriberAt = (t, address) => closing(t, new IORedis(forIORedis.exactlyOnce(address, { discover: false })));

  await check("sharded subscriptions outlast slow replies and an outage", async (t, relay, address, key) => {
    const [client, keys, told] = [subscriberAt(t, address), Array.from({ length: 20 }, (_, i) => `${key}:${i}`), new Set()];
    client.on("smessage", (key, state) => state.endsWith("after") && told.add(key));
    for (const key of keys) await client.ssubscribe(key);
    relay.gate = (sent) => /subscribe/i.test(sent) && never;
    await blind(client);
    await next(client, "error");
    relay.gate = () => {};
    for (const key of keys) await direct.set(key, "after");
    await until(() => told.size === keys.length);
  });

  await check("an open MULTI does not hide an outage from a subscriber, and stays whole", async (t, _, address, key) => {
    const client = subscriberAt(t, address);
    await client.subscribe(key);
    await client.multi({ pipeline: false });
    await blind(client);
    assert.equal(await client.incr(key), "QUEUED");
    await client.discard();
  });

  await check("a long REG.WAIT does not hide an outage from a subscriber", async (t, relay, address, key) => {
    const client = subscriberAt(t, address);
    await client.subscribe(key);
    client.call("REG.WAIT", key, 0, 3_600_000).catch(() => {});
    relay.gate = (sent) => /exists|subscribe/i.test(sent) && never;
    assert.match(String(await next(client, "error")), /CLUSTERDOWN/);
  });
});

test("a listing that is cut off keeps what earlier sockets have told", () => {
  const mirrors = new Mirrors(new Map([["p*", new Map([["pk", 1]])]]));
  const confirmation = Buffer.from(">3\r\n$10\r\npsubscribe\r\n$2\r\np*\r\n:1\r\n");
  mirrors.note(confirmation);
  mirrors.lose();
  assert.deepEqual([...mirrors.take(new Set())], []);
  mirrors.note(confirmation);
  assert.deepEqual([...mirrors.endListings()], ["p*"]);
  assert.match([...mirrors.take(new Set(["p*"]))].join(), /pk\r\n\$1\r\n2\r\n$/);
});
