// Makes a client's calls for ../suite, whose driver_test.go describes the lines that it reads and writes.
import { createInterface } from "node:readline";
import IORedis from "ioredis";
import { createClient, createCluster } from "redis";
import * as forIORedis from "regrid-redis/ioredis";
import * as forNodeRedis from "regrid-redis/node-redis";

const split = (address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) });
const mapOf = (request) => Object.fromEntries(Object.entries(request.map ?? {}).map(([hidden, shown]) => [hidden, split(shown)]));
const valueOf = (message) => message.split(" ")[1];

function openIORedis({ kind, addr, password }, settings, natMap) {
  const client =
    kind === "ioredis"
      ? new IORedis(forIORedis.exactlyOnce({ ...split(addr), password }, settings))
      : new IORedis.Cluster([split(addr)], forIORedis.exactlyOnce({ natMap }, settings));
  return {
    client,
    registers: forIORedis.registers(client),
    setPassword: (password) => (client.options.password = password),
    // Only a pipeline keeps a Cluster's commands on one connection, since it cannot find the keys of regrid's own.
    send: async (commands) =>
      (await commands.reduce((pipeline, command) => pipeline.call(...command), client.pipeline()).exec()).map(([error, value]) => error ?? value),
    async subscribe(keys, tell) {
      client.on("message", (key, message) => tell(key, message));
      await client.subscribe(...keys);
    },
    close: () => client.disconnect(),
  };
}

async function openNodeRedis({ kind, addr, password }, settings, nodeAddressMap) {
  const credentialsProvider = password && { type: "async-credentials-provider", credentials: async () => ({ password }) };
  const socket = split(addr);
  const client =
    kind === "node-redis"
      ? createClient(forNodeRedis.exactlyOnce({ socket, credentialsProvider }, settings))
      : createCluster(forNodeRedis.exactlyOnce({ rootNodes: [{ socket }], defaults: { credentialsProvider }, nodeAddressMap }, settings));
  await client.connect();
  const sendOne = (command) => (kind === "node-redis" ? client.sendCommand(command) : client.sendCommand(command[1], false, command));
  return {
    client,
    registers: forNodeRedis.registers(client),
    setPassword: (next) => (password = next),
    send: (commands) => Promise.all(commands.map((command) => sendOne(command).catch((error) => error))),
    subscribe: (keys, tell) => client.subscribe(keys, (message, key) => tell(key, message)),
    close: () => client.destroy(),
  };
}

const clients = new Map();

/** Each gives the last answer, or tells its own. */
const operations = {
  async open(request) {
    const settings = { timeout: request.timeout, discover: !request.noDiscovery };
    const driven = await (request.kind.startsWith("ioredis") ? openIORedis : openNodeRedis)(request, settings, mapOf(request));
    for (const event of ["error", "node error", "node-error"]) driven.client.on(event, (error) => driven.onError?.(error));
    clients.set(request.client, driven);
  },
  password: (request, driven) => void driven.setPassword(request.password),
  send: async (request, driven, tell) => tell(...(await driven.send(request.commands))),
  async resolve(request, driven) {
    const { ran, reply } = await driven.registers.resolve(request.key, request.id);
    return ran && reply;
  },
  wait: async (request, driven) => (await driven.registers.wait(request.key, request.version, 3_600_000)).value,
  async subscribe(request, driven, tell) {
    driven.onError = tell;
    await driven.subscribe([...(request.otherKey?.split(" ") ?? []), request.key], (key, message) => key === request.key && tell(valueOf(message)));
  },
  lease(request, driven, tell) {
    const work = (lease) => {
      tell(lease.token);
      return new Promise((resolve) => (request.hold ? setTimeout(resolve, request.hold) : (driven.leave = resolve)));
    };
    return driven.registers.withLease(request.key, request.client, request.ttl, work, { signal: request.wait && AbortSignal.timeout(request.wait) });
  },
  leave: (_, driven) => driven.leave(),
  disconnect: (_, driven) => driven.client.disconnect(true),
  close: (_, driven) => driven.close(),
};

const resultOf = (value) => (value instanceof Error ? { error: String(value), id: forIORedis.unknownId(value) } : { value });

createInterface(process.stdin)
  .on("close", () => process.exit(0))
  .on("line", async (line) => {
    const request = JSON.parse(line);
    const tell = (...values) => console.log(JSON.stringify({ n: request.n, results: values.map(resultOf) }));
    try {
      tell(await operations[request.op](request, clients.get(request.client), tell));
    } catch (error) {
      tell(error);
    }
  });
