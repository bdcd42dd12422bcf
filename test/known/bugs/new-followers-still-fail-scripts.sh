#!/bin/bash
# A race.
# Three nodes are 80 ms apart, and a subscriber at each lists 60 MB. One-line scripts on other keys must be served, as INCR is. CONTROL=1: nobody subscribes.
. "$(dirname "$0")/../lib.sh"
tools node python3
cat >"$W/far.mjs" <<'JS'
// far.mjs MILLISECONDS PORT:NODEPORT...: relays on loopback that delay all bytes by that long, in each direction.
import net from "node:net";

const [delay, ...pairs] = process.argv.slice(2);
for (const pair of pairs) {
  const [port, nodePort] = pair.split(":").map(Number);
  net.createServer({ noDelay: true }, (client) => {
    const node = net.connect({ port: nodePort, host: "127.0.0.1", noDelay: true });
    for (const [from, to] of [[client, node], [node, client]]) {
      from.on("data", (bytes) => setTimeout(() => to.write(bytes), delay));
      from.on("error", () => {}).on("close", () => setTimeout(() => to.end(), delay));
    }
  }).listen(port, "127.0.0.1");
}
JS
node "$W/far.mjs" 40 $((P + 61)):$((P + 21)) $((P + 62)):$((P + 22)) $((P + 63)):$((P + 23)) & PID[relay]=$!
JOIN=$(list $((P + 60)) 1 2 3)
for i in 1 2 3; do FLAGS="--max-memory 3GiB --peer-advertise 127.0.0.1:$((P + 60 + i))" start n$i $i; done
ALL=$(list $P 1 2 3); found $ALL --replicas 3; healthy $ALL || broken "$(tail -1 "$W/status")"
python3 - $P <<'END'
import collections, multiprocessing, os, sys, threading, time
from wire import Wire
P, ZONES = int(sys.argv[1]), range(300)
writer, todo = Wire(P + 1), [f"{{zone{z}}}:{k}" for k in range(100) for z in ZONES]
for _ in range(200):
    batch, todo = todo[:1000], todo[1000:]
    for key in batch:
        writer.send("SET", key, b"x" * 2000)
    todo += [key for key in batch if writer.read() != b"+OK"]
assert not todo
time.sleep(2)

def follow(i):
    time.sleep(1)
    follower, tail = Wire(P + i, 15), b""
    follower.send("PSUBSCRIBE", *[f"{{zone{z}}}:*" for z in ZONES])
    follower.send("PING")
    while b"pong" not in tail.lower() and (data := follower.socket.recv(1 << 20)):
        tail = (tail + data[-40:])[-40:]

def light(n):
    ask, end = Wire(P + 1 + n % 3), time.time() + 5
    command = ["EVAL", "return redis.call('INCR',KEYS[1])", 1] if n % 2 else ["INCR"]
    while time.time() < end:
        reply = ask(*command, f"c{n}").decode()
        seen.append(f"{command[0]} {reply[:13] if reply[0] == '-' else 'ok'}")
        time.sleep(0.1)

def idle():
    cores = {f"cpu{n}" for n in os.sched_getaffinity(0)}
    return sum(int(f[4]) + int(f[5]) for f in map(str.split, open("/proc/stat")) if f[0] in cores)

seen, spare = [], []
jobs = [multiprocessing.get_context("fork").Process(target=follow, args=(i,)) for i in (1, 2, 3) if not os.environ.get("CONTROL")]
jobs += [threading.Thread(target=light, args=(n,)) for n in range(200)]
for job in jobs:
    job.start()
for _ in range(10):
    before = idle()
    time.sleep(0.5)
    spare.append((idle() - before) / 50)
for job in jobs:
    job.join()
print(dict(collections.Counter(seen)), f"with at least {min(spare)} cores idle in each half second")
sys.exit(0 if all(s.endswith(" ok") for s in seen) else 10)
END
verdict $?
