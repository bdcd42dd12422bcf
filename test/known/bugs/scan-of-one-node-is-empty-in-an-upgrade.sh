#!/bin/bash
# Expected to fail.
# One node of three is upgraded from release 6. A stock ioredis cluster client's scan of any one node must list the keys, or fail. Needs npm.
# CONTROL=1 upgrades all.
. "$(dirname "$0")/../lib.sh"
node_modules; previous 6
NEW=$BIN; BIN=$W/release6; cluster 3; BIN=$NEW
for i in 3 ${CONTROL:+1 2}; do stop n$i; start n$i $i; healthy $ALL || broken "not healthy"; done; sleep 2
cat >"$W/main.mjs" <<'JS'
import { Cluster } from "ioredis";
const client = new Cluster([{ host: "127.0.0.1", port: Number(process.env.P) + 3 }]);
for (let i = 0; i < 300; i++) await client.set(`k${i}`, 1);
let empty = 0;
for (const node of client.nodes("master")) {
  const count = await node.scanStream({ count: 1000 }).toArray().then((pages) => pages.flat().length, (error) => error.message);
  console.log(node.options.port, count);
  empty += count === 0;
}
process.exit(empty ? 10 : 0);
JS
timeout 150 node "$W/main.mjs"; verdict $?
