#!/bin/bash
# Expected to fail: a race.
# At the agent, a read fails in an outage, and its bar stops a transaction that reads the key. Before that refusal is read, a script deletes the key.
# CONTROL=1 uses a plain DEL.
. "$(dirname "$0")/../lib.sh"
cluster 1; agent --timeout 1s
py <<'PY'
import os, signal, socket, sys, time
node, lost = int(os.environ["PIDS"].split()[0]), 0
for turn in range(3):
    c, key = socket.create_connection(("127.0.0.1", int(os.environ["P"]) + 60)), f"inbox:{turn}"
    c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    def send(*lines): c.sendall("".join(line + "\r\n" for line in lines).encode())
    def read():
        line = b""
        while not line.endswith(b"\n"): line += c.recv(1) or sys.exit(2)
        return line.strip()
    while send(f"SET {key} precious") or read() != b"+OK": time.sleep(0.2)
    os.kill(node, signal.SIGSTOP); time.sleep(0.05)
    send(f"GET {key}"); time.sleep(0.05); send("INCR other")
    read(); os.kill(node, signal.SIGCONT)
    send("MULTI", f"GET {key}", f"EXPIRE {key} 3600", "EXEC"); time.sleep(0.02)
    send(f"DEL {key}" if os.environ.get("CONTROL") == "1" else f"EVAL return(redis.call(ARGV[1],KEYS[1])) 1 {key} DEL")
    *_, told, deleted = [read() for _ in range(6)]
    print(told[:60], deleted[:60]); lost += told.startswith(b"-") and deleted == b":1"
sys.exit(10 if lost else 0)
PY
verdict $?
