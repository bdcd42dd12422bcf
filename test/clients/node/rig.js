import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";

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
