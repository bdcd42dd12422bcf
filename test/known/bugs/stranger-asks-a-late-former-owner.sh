#!/bin/bash
# Expected to fail.
# Four nodes with three replicas. The round trip to n1 grows to 500 ms, and it gives up its slots. Seconds later, clients of the
# other nodes must see no errors. Needs root.
# CONTROL=1: the keys were not used before, so no node remembers n1 as their owner.
. "$(dirname "$0")/../lib.sh"; inside --net; tools python3 nft setpriv
export GOMAXPROCS=2; N=4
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
ALL=$(list $P $(seq $N)); found $ALL --replicas 3; healthy $ALL || broken status
write() { py <<'PY'; }   # each sound node writes each of 60 keys twenty times a second, for 2 s
import collections, os, socket, sys, time
links = [(socket.create_connection(('127.0.0.1', int(os.environ['P']) + node)), key) for node in (2, 3, 4) for key in range(60)]
for _ in range(40):
    for s, key in links: s.sendall(b'SET key%d x\r\n' % key)
    time.sleep(.05)
seen = collections.Counter(f.readline()[:16].strip().decode() for s, _ in links for f in [s.makefile('rb')] for _ in range(40))
print(dict(seen)); sys.exit(0 if set(seen) == {'+OK'} else 10)
PY
[ "${CONTROL:-}" = 1 ] || write || broken 'the first writes'
echo 500 >$W/rtt
owned() { metrics 1 | awk '$1 == "regrid_slots_owned" { print $2 }'; }
for _ in $(seq 150); do [ "$(owned)" = 0 ] && break; sleep 0.2; done
sleep 3; [ "$(owned)" = 0 ] || broken 'n1 has slots'
write; verdict $?
