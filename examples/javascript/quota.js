// Book rides against a driver's shift at most once, with ioredis.
//
// ioredis sends unanswered commands again after it reconnects. A plain INCRBY
// could then count twice; under ONCE, the repeat only gets the first reply.

import { setTimeout as sleep } from "node:timers/promises";
import Redis, { ReplyError } from "ioredis";
import { v7 as newId } from "uuid";

const DRIVER = "example:shift:driver-js";
const SHIFT_MINUTES = 600;
const RETRY_MS = 30_000; // well inside the cluster's retry window

const grid = new Redis(`redis://${process.argv[2] ?? "127.0.0.1:7400"}`, { commandTimeout: 2000 });
grid.on("error", (error) => console.error(error.message));

/** Tells whether sending the same command again may get an answer. */
function isPassing(error) {
  return !(error instanceof ReplyError) || /^(UNKNOWN|TRYAGAIN|CLUSTERDOWN) /.test(error.message);
}

/** Runs a write until it has an answer. If time runs out, it may have applied. */
async function once(id, ...command) {
  const deadline = performance.now() + RETRY_MS;
  for (;;) {
    try {
      return await grid.call("ONCE", id, ...command);
    } catch (error) {
      if (!isPassing(error) || performance.now() > deadline) throw error;
      await sleep(100);
    }
  }
}

try {
  await once(newId(), "REG.DEL", DRIVER); // left by an earlier run
  for (const minutes of [240, 300, 90]) {
    const booking = newId();
    for (const attempt of ["first try", "repeat"]) {
      const [applied, , used] = await once(booking, "REG.ADD", DRIVER, minutes, "MAX", SHIFT_MINUTES);
      console.log(`${minutes} minutes, ${attempt}: ${applied ? "booked" : "refused"}, ${used} used`);
    }
  }
} finally {
  grid.disconnect();
}
