// Loads the package in Jest as it comes, which has its own modules and takes only CommonJS. ../../../run.sh runs it.
const { randomUUID } = require("node:crypto");
const { expect, test } = require("@jest/globals");
const IORedis = require("ioredis");
const { createClient } = require("redis");
const forIORedis = require("regrid-redis/ioredis");
const forNodeRedis = require("regrid-redis/node-redis");

const socket = { host: "127.0.0.1", port: Number(process.env.OPEN_PORT) };
const patient = { timeout: 60_000 };

test.each([
  ["ioredis", forIORedis, async () => new IORedis(forIORedis.exactlyOnce(socket, patient))],
  ["node-redis", forNodeRedis, () => createClient(forNodeRedis.exactlyOnce({ socket }, patient)).connect()],
])("%s counts through the package", async (_, wrapper, connect) => {
  const [client, key] = [await connect(), randomUUID()];
  try {
    expect(await client.incr(key)).toBe(1);
    expect((await wrapper.registers(client).add(key, 2)).number).toBe(3);
  } finally {
    await client.quit();
  }
}, 120_000);
