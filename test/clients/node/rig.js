import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import net from "node:net";
import { createInterface } from "node:readline";

/** Stands before a node for the length of a test. What the node sends waits for the promise that `gate` then gives. */
export async function startRelay(t, port) {
  const relay = { gate: () => {}, heard: "" };
  const server = net.createServer((client) => {
    const node = net.connect(port, "127.0.0.1");
    let turn, sent = "";
    client.on("data", (bytes) => {
      [sent, relay.heard] = [String(bytes), relay.heard + bytes];
      node.write(bytes);
    });
    node.on("data", (bytes) => (turn = Promise.all([turn, relay.gate(sent)]).then(() => client.write(bytes))));
    for (const [one, other] of [[client, node], [node, client]]) one.on("error", () => {}).on("close", () => other.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return Object.assign(relay, { port: server.address().port });
}

/** Starts ../rig for the length of a test. */
export async function startRig(t, ...flags) {
  const child = spawn(process.env.RIG, flags, { stdio: ["pipe", "pipe", "inherit"] });
  t.after(() => {
    child.stdin.end();
    return once(child, "exit");
  });
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const ports = (await lines.next()).value.split(" ").map((address) => Number(address.split(":")[1]));
  return {
    ports,
    proxy: ports.pop(),
    async cause(fault) {
      child.stdin.write(`${fault}\n`);
      assert.equal((await lines.next()).value, "ok");
    },
  };
}
