#!/bin/bash
# A race.
# Three nodes. The round trip between n1 and the others grows over 5 s to 1 s, and stays. n1 has no clients. Needs root.
# MODE=restart: once n1 has given up its slots, n3 is restarted, and reaches n1 only through n2. The sound owners must keep their slots.
# MODE=down (default): n3 is down while the round trip grows, and is then started. Clients of n2 and n3 must see no errors 30 s later.
# CONTROL=1: n3 stays up.
. "$(dirname "$0")/../lib.sh"; inside --net; tools python3 nft setpriv
export GOMAXPROCS=2; N=${N:-3}; RTT=${RTT:-1000}; MODE=${MODE:-down}
ip link set lo up || broken ip
{ echo 'table ip far { chain out { type nat hook output priority 0;'   # the group tells a node's connections apart
  for i in $(seq 2 $N); do echo "meta skgid 7001 tcp dport $((P + 20 + i)) redirect to :$((P + 60 + i))"; echo "meta skgid $((7000 + i)) tcp dport $((P + 21)) redirect to :$((P + 61))"; done
  echo '}; }'; } | nft -f - || broken nft
echo 0 >$W/rtt
cat >$W/proxy.py <<'PY'
import asyncio, os, sys, time
P, W, rtt = int(os.environ['P']), os.environ['W'], 0
async def pump(r, w):   # keeps order and loses nothing
    q = asyncio.Queue()
    async def out():
        while True:
            at, b = await q.get()
            if at > time.time(): await asyncio.sleep(at - time.time())
            if not b: return w.close()
            w.write(b)
    t, b = asyncio.create_task(out()), True
    while b:
        try: b = await r.read(1 << 16)
        except OSError: b = b''
        q.put_nowait((time.time() + rtt / 2000, b))
    await t
async def main():
    global rtt
    for i in range(1, int(sys.argv[1]) + 1):
        async def serve(r, w, i=i):
            try: r2, w2 = await asyncio.open_connection('127.0.0.1', P + 20 + i)
            except OSError: return w.close()
            await asyncio.gather(pump(r, w2), pump(r2, w))
        await asyncio.start_server(serve, '127.0.0.1', P + 60 + i)
    while True: await asyncio.sleep(.02); rtt = int(open(W + '/rtt').read() or rtt)
asyncio.run(main())
PY
python3 $W/proxy.py $N 2>/dev/null & PID[proxy]=$!; listening 61 || broken proxy
for i in $(seq $N); do UNDER="setpriv --regid $((7000 + i)) --clear-groups" start n$i $i; done
ALL=$(list $P $(seq $N)); found $ALL; healthy $ALL || broken status
cat >$W/load.py <<'PY'
import collections, os, random, socket, sys, threading, time
P, N, secs = int(os.environ['P']), int(sys.argv[1]), int(sys.argv[2]); end, seen, slow = time.time() + secs, collections.Counter(), []
def run(node):
    s = socket.create_connection(('127.0.0.1', P + node)); f = s.makefile('rb')
    while time.time() < end:
        t = time.time(); s.sendall(b'SET k%d x\r\n' % random.randrange(10**5)); seen[f.readline()[:16].strip().decode()] += 1
        if time.time() - t > .1: slow.append(1)
        time.sleep(.02)
threads = [threading.Thread(target=run, args=(2 + w % (N - 1),)) for w in range(8)]
[t.start() for t in threads]; [t.join() for t in threads]
print('clients of the sound nodes:', dict(seen), 'over 100 ms:', len(slow)); sys.exit(10 if seen['+OK'] < .99 * sum(seen.values()) else 0)
PY
owns() { for i in $(seq $N); do metrics $i | awk '$1 == "regrid_slots_owned" { printf "%s ", $2 }'; done; echo; }
[ $MODE = down ] && [ "${CONTROL:-}" != 1 ] && stop n3 KILL
sleep 3; for s in $(seq 50); do echo $((RTT * s / 50)) >$W/rtt; sleep 0.1; done
[ $MODE = down ] && [ "${CONTROL:-}" != 1 ] && UNDER="setpriv --regid 7003 --clear-groups" start n3 3
if [ $MODE != restart ]; then sleep 30; python3 $W/load.py $N 10; code=$?; echo "owned: $(owns)"; verdict $code; fi
sleep 15; echo "owned: $(owns)"
[ "${CONTROL:-}" = 1 ] || { stop n3; UNDER="setpriv --regid 7003 --clear-groups" start n3 3; }
taken() { for i in 2 3; do metrics $i; done | awk '$1 ~ /^regrid_takeovers_total/ { n += $2 } END { print n + 0 }'; }
sleep 10; before=$(taken); python3 $W/load.py $N 15; n=$(($(taken) - before))
echo "takeovers at the sound nodes in 15 s: $n; owned: $(owns)"
exit $((n > 100))
