// Prints the waits of the package in the folder argv[2], for the node at argv[3]. ioredis must be on NODE_PATH.
const IORedis = require("ioredis");
const { exactlyOnce } = require(`${process.argv[2]}/src/ioredis.js`);

const key = () => `thin:${process.pid}:${Math.floor(Math.random() ** (-1 / 0.3)) % 10_000}`;
const timed = async (work) => {
  const began = performance.now();
  await work();
  return performance.now() - began;
};

(async () => {
  let client;
  const counts = new Map();
  const count = async (name) => {
    const want = (counts.get(name) ?? 0) + 1;
    counts.set(name, want);
    if ((await client.incr(name)) !== want) throw new Error("a wrong count");
  };
  const start = await timed(() => (client = new IORedis(exactlyOnce({ host: "127.0.0.1", port: Number(process.argv[3]) })).on("error", () => {})).ping());
  const [waits, crowds] = [[], []];
  for (let i = 0; i < 3000; i++) waits.push(await timed(() => count(key())));
  for (let i = 0; i < 7; i++) crowds.push(await timed(() => Promise.all(Array.from({ length: 1000 }, () => count(key())))));
  for (const list of [waits, crowds]) list.sort((a, b) => a - b);
  console.log(`start ${start.toFixed()} ms, lone ${(waits[1500] * 1000).toFixed()}/${(waits[2970] * 1000).toFixed()} µs, 1000 spread ${crowds[3].toFixed()} ms`);
  client.disconnect();
})();
