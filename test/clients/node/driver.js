// Makes a client's calls for ../suite, whose driver_test.go describes the lines that it reads and writes.
import { createInterface } from "node:readline";
import IORedis from "ioredis";
import { createClient, createCluster, WatchError } from "redis";
import * as forIORedis from "regrid-redis/ioredis";
import * as forNodeRedis from "regrid-redis/node-redis";

const split = (address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) });
const mapOf = (request) => Object.fromEntries(Object.entries(request.map ?? {}).map(([hidden, shown]) => [hidden, split(shown)]));
const valueOf = (message) => message.split(" ")[1];

function openIORedis({ kind, addr, password, timeout, hasty, unwrapped }, settings, natMap) {
  if (unwrapped) return driveIORedis(new IORedis(split(addr)));
  const options = { password, commandTimeout: timeout };
  const limits = hasty && { clusterRetryStrategy: () => null };
  const client =
    kind === "ioredis"
      ? new IORedis(forIORedis.exactlyOnce({ ...split(addr), ...options, natMap }, settings))
      : new IORedis.Cluster([split(addr)], forIORedis.exactlyOnce({ natMap, redisOptions: options, ...limits }, settings));
  return driveIORedis(client);
}

function driveIORedis(client) {
  return {
    client,
    registers: forIORedis.registers(client),
    duplicate: ({ addr, password }) =>
      driveIORedis(client.isCluster ? client.duplicate([split(addr)], { redisOptions: { password } }) : client.duplicate({ ...split(addr), password })),
    setPassword(password) {
      for (const node of client.isCluster ? client.nodes() : [client]) node.options.password = password;
    },
    async send(commands, unawaited) {
      if (unawaited || (commands.length === 1 && process.argv.includes("--plain"))) return Promise.all(commands.map((command) => client.call(...command).catch((error) => error)));
      return (await commands.reduce((pipeline, command) => pipeline.call(...command), client.pipeline()).exec()).map(([error, value]) => error ?? value);
    },
    async watch(key) {
      await client.watch(key);
      return async () => (await client.multi().set(key, 1000).exec()) !== null;
    },
    disconnect: () => (client.status === "end" ? void client.connect().catch(() => {}) : client.disconnect(true)),
    async subscribe(keys, tell) {
      client.on("message", (key, message) => tell(key, message));
      await client.subscribe(...keys);
    },
    follow: (pattern, tell) => client.on("pmessage", (_, key, message) => tell(key, message)).psubscribe(pattern),
    reconnect: () => (client.isCluster ? client.subscriber.getInstance().disconnect() : client.disconnect(true)),
    close: () => client.disconnect(),
  };
}

async function openNodeRedis({ kind, addr, password, provider, timeout, hasty, unwrapped }, settings, nodeAddressMap) {
  if (unwrapped) return driveNodeRedis(createClient({ socket: split(addr) }), false);
  const credentialsProvider = (password || provider) && { type: "async-credentials-provider", credentials: async () => ({ password }) };
  const [socket, limit] = [split(addr), { socketTimeout: timeout, ...(hasty && { reconnectStrategy: false }) }];
  const client =
    kind === "node-redis"
      ? createClient(forNodeRedis.exactlyOnce({ socket: { ...socket, ...limit }, credentialsProvider, nodeAddressMap }, settings))
      : createCluster(forNodeRedis.exactlyOnce({ rootNodes: [{ socket }], defaults: { socket: limit, credentialsProvider }, nodeAddressMap }, settings));
  return { ...(await driveNodeRedis(client, kind !== "node-redis")), setPassword: (next) => (password = next) };
}

async function driveNodeRedis(client, isCluster) {
  await client.connect();
  const sendOne = (command) => (isCluster ? client.sendCommand(command[1], false, command) : client.sendCommand(command));
  const connection = () => (isCluster ? client.nodeClient(client.masters[0]) : client);
  let closed; // once it is, the next connection is under way
  return {
    client,
    registers: forNodeRedis.registers(client),
    duplicate({ addr, password }) {
      const url = `redis://:${password}@${addr}`;
      return driveNodeRedis(client.duplicate(isCluster ? { rootNodes: [{ url }], defaults: { password } } : { url }), isCluster);
    },
    async watch(key) {
      const node = await connection();
      await node.watch(key);
      return async () => {
        await closed;
        return node.multi().set(key, "1000").exec().then(Boolean, (error) => (error instanceof WatchError ? false : error));
      };
    },
    async disconnect() {
      const node = await connection();
      closed = (node.isOpen ? node.close() : Promise.resolve()).then(() => void node.connect().catch(() => {}));
    },
    async send(commands) {
      await closed;
      return Promise.all(commands.map((command) => sendOne(command).catch((error) => error)));
    },
    subscribe: (keys, tell) => client.subscribe(keys, (message, key) => tell(key, message)),
    follow: (pattern, tell) => client.pSubscribe(pattern, (message, key) => tell(key, message)),
    reconnect: async () => void (await (isCluster ? client.pubSubNode.client : client).sendCommand(["QUIT"])),
    close: () => client.destroy(),
  };
}

const clients = new Map();

function keep(request, driven) {
  for (const event of ["error", "node error", "node-error"]) driven.client.on(event, (error) => driven.onError?.(error));
  clients.set(request.client, driven);
}

/** Each gives the last answer, or tells its own. */
const operations = {
  async open(request) {
    const settings = { discover: !request.noDiscovery };
    keep(request, await (request.kind.startsWith("ioredis") ? openIORedis : openNodeRedis)(request, settings, mapOf(request)));
  },
  async duplicate(request, driven) {
    keep(request, await driven.duplicate(request));
    driven.close();
  },
  async transact(request, driven, tell) {
    const exec = await driven.watch(request.key);
    await new Promise((resolve) => {
      driven.commit = resolve;
      tell(null);
    });
    return exec();
  },
  commit: (_, driven) => driven.commit(),
  password: (request, driven) => void driven.setPassword(request.password),
  send: async (request, driven, tell) => tell(...(await driven.send(request.commands, request.unawaited))),
  async resolve(request, driven) {
    const { ran, reply } = await driven.registers.resolve(request.key, request.id);
    return ran && (Array.isArray(reply) ? reply.map((each) => (Buffer.isBuffer(each) ? String(each) : each)) : reply);
  },
  wait: async (request, driven) => (await driven.registers.wait(request.key, request.version, 3_600_000)).value,
  async subscribe(request, driven, tell) {
    driven.onError = tell;
    await driven.subscribe([...(request.otherKey?.split(" ") ?? []), request.key], (key, message) => key === request.key && tell(valueOf(message)));
  },
  async follow(request, driven, tell) {
    driven.onError = tell;
    await driven.follow(`${request.key}*`, (key, message) => tell(`${key}=${message.replace(/^\d+ ?/, "")}`));
    await new Promise(() => {}); // it has no last answer
  },
  reconnect(_, driven) {
    driven.onError = undefined; // node-redis emits the close
    return driven.reconnect();
  },
  async listen(request, driven, tell) {
    driven.onError = tell;
    await driven.subscribe([request.key], (key, message) => tell(`${key}=${valueOf(message)}`));
    await new Promise(() => {});
  },
  async widen(request, { follow, client, onError: tell }) {
    try {
      await follow(`${request.key}:*`, (key, message) => tell(`${key}=${valueOf(message)}`));
      await client.ping();
      tell("pong");
    } catch (error) {
      tell(error);
    }
  },
  lease(request, driven, tell) {
    const work = (lease) => {
      tell(lease.token);
      return new Promise((resolve) => (request.hold ? setTimeout(resolve, request.hold) : (driven.leave = resolve)));
    };
    return driven.registers.withLease(request.key, request.client, request.ttl, work, { signal: request.wait && AbortSignal.timeout(request.wait) });
  },
  leave: (_, driven) => driven.leave(),
  disconnect: (_, driven) => driven.disconnect(),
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
