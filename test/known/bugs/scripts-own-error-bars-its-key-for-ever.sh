#!/bin/bash
# Expected to fail: a race.
# On a busy stock connection, a script answers SOLDOUT to buyers who keep coming. A SET that restocks must run within 2.5 s. A sync takes 4 ms.
# A node takes a script's own error, and NOSCRIPT too, for a refusal that bars the key. CONTROL=1 has the script return -1.
. "$(dirname "$0")/../lib.sh"
node_modules; tools strace
UNDER="strace -D -f -qq --seccomp-bpf -o /dev/null -e trace=fdatasync,fsync,io_setup -e inject=io_setup:error=ENOSYS -e inject=fdatasync,fsync:delay_exit=4000"
cluster 3
cat >"$W/main.mjs" <<'JS'
import Redis from "ioredis";
const c = new Redis(+process.env.P + 1), sleep = ms => new Promise(r => setTimeout(r, ms));
c.defineCommand("buy", { numberOfKeys: 1, lua: `if tonumber(redis.call('get', KEYS[1])) < 1 then return ${process.argv[2] === "1" ? "-1" : "redis.error_reply('SOLDOUT')"} end return redis.call('decr', KEYS[1])` });
await c.set("stock", 0);
let sent = 0; setInterval(() => c.incr("hits" + sent++ % 64), 1); // other callers: under 1,000 a second
setInterval(() => c.buy("stock").catch(() => {}), 10);
let tries = 0, text = "";
for (; tries < 30; tries++) { await sleep(100); if (await c.set("stock", 100).catch(e => { text = e.message; })) break; }
console.log(`the restock was refused ${tries} times of at most 30. ${text}`);
process.exit(tries > 25 ? 10 : 0);
JS
timeout 60 node "$W/main.mjs" "${CONTROL:-0}"; verdict $?
