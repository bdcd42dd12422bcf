// Tests that a failure stops the rest of its own pipeline, and no other caller of the client. ../run.sh runs it.
import assert from "node:assert/strict";
import { createHash, randomUUID } from "node:crypto";
import { test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import IORedis from "ioredis";
import { createClient } from "redis";
import * as forIORedis from "regrid-redis/ioredis";
import * as forNodeRedis from "regrid-redis/node-redis";
import { startRelay } from "./rig.js";

const host = "127.0.0.1";
const patient = { timeout: 600_000, discover: false };
/** No node has this script, so it is refused. */
const missing = (key) => ["EVALSHA", "0".repeat(40), "1", key];
/** It takes a batch of its own. */
const filler = (key) => ["SET", `${key}:filler`, "x".repeat(128 << 10)];

/** Each gives a function that sends a command. */
const libraries = {
  async ioredis(t, port) {
    const client = new IORedis(forIORedis.exactlyOnce({ host, port }, patient));
    t.after(() => client.disconnect());
    return (command) => client.call(...command);
  },
  async "node-redis"(t, port) {
    const client = await createClient(forNodeRedis.exactlyOnce({ socket: { host, port } }, patient)).connect();
    t.after(() => client.destroy());
    return (command) => client.sendCommand(command);
  },
};

/** Lets node-redis write what it has, which it does at the end of a turn. */
const written = () => nextTurn().then(nextTurn);

for (const [library, open] of Object.entries(libraries)) {
  /** The body gets a list with a and b, and a `send` that gives an error as its text. */
  const check = (name, body) =>
    test(`${library}: ${name}`, { timeout: 120_000 }, async (t) => {
      const relay = await startRelay(t, Number(process.env.OPEN_PORT));
      const call = await open(t, relay.port);
      const send = (command) => call(command).catch((error) => error.message);
      const key = randomUUID();
      assert.equal(await send(["RPUSH", key, "a", "b"]), 2);
      assert.match(await send(missing(key)), /^NOSCRIPT/); // the first has a batch of its own

      /** Has each command come from a caller of its own, while no reply comes. Gives the promises of their replies. */
      async function sendApart(...commands) {
        let release;
        const released = new Promise((resolve) => (release = resolve));
        relay.gate = () => released;
        const replies = [];
        for (const command of commands) {
          replies.push(send(command));
          await written();
        }
        release();
        return replies;
      }
      await body({ key, send, sendApart, relay });
    });

  check("a refused script stops no other caller's pop in its batch", async ({ key, sendApart }) => {
    const [, script, pop] = await sendApart(["PING"], missing(key), ["LPOP", key]);
    assert.match(await script, /^NOSCRIPT/);
    assert.equal(await pop, "a");
  });

  check("nor one that waits for the next batch", async ({ key, sendApart }) => {
    const [script, pop] = await sendApart(missing(key), ["LPOP", key]);
    assert.match(await script, /^NOSCRIPT/);
    assert.equal(await pop, "a");
  });

  check("nor one that is made after the refusal, behind older commands", async ({ key, send, sendApart }) => {
    const [script] = await sendApart(missing(key), filler(key), ["PING"]);
    assert.match(await script, /^NOSCRIPT/);
    assert.equal(await send(["LPOP", key]), "a");
  });

  check("other callers' writes are not chained to a script", async ({ key, sendApart, relay }) => {
    const [, ...replies] = await sendApart(["PING"], ["EVAL", "return 1", "1", key], ["LPOP", key]);
    assert.deepEqual(await Promise.all(replies), [1, "a"]);
    assert.doesNotMatch(relay.heard, />>/);
  });

  check("a refused script stops its own pipeline's pop, near or far behind, and that stops no later one", async ({ key, send }) => {
    for (const [between, item] of [[["PING"], "a"], [filler(key), "b"]]) {
      const script = send(missing(key));
      send(between);
      await Promise.resolve(); // as in a wrapper that waits for no event
      const pop = send(["LPOP", key]);
      assert.match(await script, /^NOSCRIPT/);
      assert.match(await pop, /TRYAGAIN an earlier command/);
      assert.equal(await send(["LPOP", key]), item);
    }
  });

  check("the EVAL after a NOSCRIPT runs behind another caller's EVALSHA of that script", async ({ key, send }) => {
    const source = `return redis.call('LPOP', KEYS[1]) -- ${key}`;
    const digest = createHash("sha1").update(source).digest("hex");
    const [other, fallback] = await Promise.all([send(["EVALSHA", digest, "1", key]), send(["EVAL", source, "1", key])]);
    assert.match(other, /^NOSCRIPT/);
    assert.equal(fallback, "a");
  });
}
