// Book rides against a driver's shift, with ioredis. Each booking counts once, even if a node fails meanwhile.

import { Redis } from "ioredis";
import { exactlyOnce, registers } from "regrid-redis/ioredis";

const DRIVER = "example:shift:driver-js";
const SHIFT_MINUTES = 600;

const client = new Redis(`redis://${process.argv[2] ?? "127.0.0.1:7400"}`, exactlyOnce());
client.on("error", (error) => console.error(error.message));

try {
  await client.del(DRIVER); // left by an earlier run
  for (const minutes of [240, 300, 90]) {
    const { applied, number } = await registers(client).add(DRIVER, minutes, { max: SHIFT_MINUTES });
    console.log(`${minutes} minutes: ${applied ? "booked" : "refused"}, ${number} used`);
  }
} finally {
  client.disconnect();
}
