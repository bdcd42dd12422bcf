// Tests what ../suite cannot see of the package's leases. ../run.sh runs it.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import net from "node:net";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import IORedis from "ioredis";
import { createClient, createClientPool, createCluster } from "redis";
import { exactlyOnce, registers } from "regrid-redis/ioredis";
import * as forNodeRedis from "regrid-redis/node-redis";

test("a lease runs out while the machine is suspended", async (t) => {
  const client = new IORedis(exactlyOnce({ host: "127.0.0.1", port: Number(process.env.OPEN_PORT) }, { timeout: 60_000 }));
  t.after(() => client.disconnect());
  const stopped = performance.now();
  const lease = await registers(client).acquire(randomUUID(), "me", 200);
  const clock = t.mock.method(performance, "now", () => stopped);
  await sleep(250);
  assert.equal(lease.remaining(), 0);
  clock.mock.restore();
});

test("a lease is renewed while another command holds its client up", async (t) => {
  const address = { host: "127.0.0.1", port: Number(process.env.OPEN_PORT) };
  const settings = { timeout: 60_000 };
  const io = [new IORedis(exactlyOnce(address, settings)), new IORedis.Cluster([address], exactlyOnce({}, settings)), new IORedis(exactlyOnce(address, settings))];
  const plain = await createClient(forNodeRedis.exactlyOnce({ socket: address }, settings)).connect();
  const cluster = await createCluster(forNodeRedis.exactlyOnce({ rootNodes: [{ socket: address }] }, settings)).connect();
  t.after(() => [...io.map((client) => client.disconnect()), plain.destroy(), cluster.destroy()]);
  const clients = [
    [registers(io[0]), (words) => io[0].call(...words)],
    [registers(io[1]), (words) => io[1].call(...words)],
    [forNodeRedis.registers(plain), (words) => plain.sendCommand(words)],
    [forNodeRedis.registers(cluster), (words) => cluster.sendCommand(words[1], false, words)],
  ];
  const hold = async ([r, send]) => {
    const key = `{${randomUUID()}}`;
    await r.withLease(key, "me", 12_000, async (lease) => {
      const wait = send(["REG.WAIT", `${key}other`, "0", "50000"]);
      for (let before = Infinity; lease.remaining() <= before + 1000 && !lease.signal.aborted; await sleep(20)) before = Math.min(before, lease.remaining());
      await io[2].set(`${key}other`, "1");
      await wait;
    });
  };
  await Promise.all(clients.map(hold));
});

/** Waits for a lease's next renewal. */
async function renewal(lease) {
  for (let least = Infinity; lease.remaining() <= least + 1000; await sleep(20)) {
    lease.signal.throwIfAborted();
    least = Math.min(least, lease.remaining());
  }
}

/** Stands before a node, which then seems to refuse the renewals of the key that it is given as down. */
async function startWitness(t) {
  const witness = { renewing: new Set(), renewed: new Set() };
  const server = net.createServer((client) => {
    const node = net.connect(Number(process.env.OPEN_PORT), "127.0.0.1");
    client.setEncoding("latin1").on("data", (text) => {
      const refuse = (command, key) => {
        witness.renewing.add(client);
        witness.renewed.add(key);
        return key === witness.down ? "*2\r\n$4\r\nECHO\r\n$4\r\ndown\r\n" : command;
      };
      node.write(text.replace(/\*6\r\n(?:\S+\r\n){5}LEASE\.RENEW\r\n\S+\r\n(\S+)\r\n(?:\S+\r\n){4}/g, refuse), "latin1");
    });
    node.setEncoding("latin1").on("data", (text) => client.write(text.replaceAll("$4\r\ndown\r\n", "-ERR CLUSTERDOWN no majority\r\n"), "latin1"));
    for (const [one, other] of [[client, node], [node, client]]) one.on("error", () => {}).on("close", () => other.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return Object.assign(witness, { address: { host: "127.0.0.1", port: server.address().port } });
}

describe("a block's renewals", { concurrency: true }, () => {
  const [ttl, settings] = [12_000, { timeout: 60_000, discover: false }];
  const open = { host: "127.0.0.1", port: Number(process.env.OPEN_PORT) };
  const connect = (t, address = open) => {
    const client = new IORedis(exactlyOnce(address, settings));
    t.after(() => client.disconnect());
    return client;
  };

  test("stay out of the caller's transaction", async (t) => {
    const [client, key] = [connect(t), `{${randomUUID()}}`];
    await registers(client).withLease(key, "me", ttl, async (lease) => {
      await client.multi({ pipeline: false });
      await renewal(lease);
      await client.incrby(`${key}n`, 10);
      assert.deepEqual(await client.exec(), [[null, 10]]);
    });
  });

  test("share a connection with those of other blocks", async (t) => {
    const witness = await startWitness(t);
    const [client, key, blocks] = [connect(t, witness.address), randomUUID(), 50];
    let [begun, wait] = [0];
    const hold = (_, n) =>
      registers(client).withLease(`${key}:${n}`, "me", ttl, async (lease) => {
        if (++begun === blocks) wait = client.call("REG.WAIT", key, 0, 50_000);
        await renewal(lease);
        if (--begun === 0) await connect(t).set(key, "1");
      });
    await Promise.all(Array.from({ length: blocks }, hold));
    await wait;
    assert.ok(witness.renewing.size < blocks / 5, `${witness.renewing.size} connections`);
  });

  test("are not held up by those of a slot that is down", async (t) => {
    const witness = await startWitness(t);
    const [r, key] = [registers(connect(t, witness.address)), randomUUID()];
    const beside = async () => {
      witness.down = `down${key}`; // only now, since a grant that is slow is renewed before its work
      witness.renewed.clear();
      while (!witness.renewed.has(`down${key}`)) await sleep(20);
      await r.withLease(key, "me", ttl, renewal);
    };
    await r.withLease(`down${key}`, "me", ttl, beside).catch((error) => assert.match(error.message, /"down/));
  });

  test("have the login that the program made", async (t) => {
    const [key, password] = [randomUUID(), process.env.SECURE_PASSWORD];
    const socket = { host: "127.0.0.1", port: Number(process.env.SECURE_PORT), tls: true, ca: readFileSync(process.env.SECURE_CA) };
    const client = await createClient(forNodeRedis.exactlyOnce({ socket, RESP: 2 }, settings)).connect();
    const other = await createClient(forNodeRedis.exactlyOnce({ socket, password }, settings)).connect();
    t.after(() => [client.destroy(), other.destroy()]);
    await client.auth({ password });
    await forNodeRedis.registers(client).withLease(key, "me", ttl, async (lease) => {
      const wait = client.sendCommand(["REG.WAIT", `${key}other`, "0", "50000"]);
      await renewal(lease).finally(() => Promise.all([wait, other.set(`${key}other`, "1")]));
    });
  });

  test("need no member of a pool", async (t) => {
    const pool = await createClientPool(forNodeRedis.exactlyOnce({ socket: open }, settings), { maximum: 1 }).connect();
    t.after(() => pool.destroy());
    await forNodeRedis.registers(pool).withLease(randomUUID(), "me", ttl, (lease) => pool.execute(() => renewal(lease)));
  });

  test("go on while the release waits behind the work's commands", async (t) => {
    const [client, key] = [connect(t), randomUUID()];
    await registers(client).withLease(key, "me", ttl, async () => void client.call("REG.WAIT", `${key}other`, 0, ttl + 2000));
  });

  test("end though the release waits for ever", { timeout: 120_000 }, async (t) => {
    const [client, other, key] = [connect(t), connect(t), randomUUID()];
    let block;
    await new Promise((begun) => {
      block = assert.rejects(registers(client).withLease(key, "me", 3000, async () => begun(void client.blpop(`${key}jobs`, 0))), /ended before/);
    });
    await registers(other).withLease(key, "next", 60_000, () => other.rpush(`${key}jobs`, "1"), { signal: t.signal });
    await block;
  });

  test("end with the client", { timeout: 120_000 }, async (t) => {
    const [io, plain] = [connect(t), await createClient(forNodeRedis.exactlyOnce({ socket: open }, settings)).connect()];
    const closeInABlock = (r, close) =>
      assert.rejects(r.withLease(randomUUID(), "me", 6000, (lease) => Promise.all([once(lease.signal, "abort"), close()])), /ended before/);
    await Promise.all([closeInABlock(registers(io), () => io.quit()), closeInABlock(forNodeRedis.registers(plain), () => plain.close())]);
  });
});

test("writes depend on a lease, under a key prefix too", async (t) => {
  const options = { host: "127.0.0.1", port: Number(process.env.OPEN_PORT), keyPrefix: `{${randomUUID()}}` };
  const client = new IORedis(exactlyOnce(options, { timeout: 60_000 }));
  t.after(() => client.disconnect());
  const r = registers(client);
  const ifLease = await r.acquire("lease", "me", 600_000);
  const verdicts = [await r.set("a", "1", { bound: ifLease }), await r.add("b", 2, { ifLease })];
  await assert.rejects(r.delete("b", { ifLease: await r.acquire("lease", "late", 600_000) }), TypeError);
  await ifLease.release();
  verdicts.push(await r.set("b", "9", { ifLease }), await r.patch("b", 0, "9", { ifLease }), await r.delete("b", { ifLease }));
  assert.deepEqual(verdicts.map(({ applied }) => applied), [true, true, false, false, false]);
  assert.deepEqual(await client.mget("a", "b"), [null, "2"]);
});
