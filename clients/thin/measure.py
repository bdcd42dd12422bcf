"""Prints the waits and the memory of whichever regrid_redis is on the path, for the node at argv[1], with TLS if SECURE is set."""

import os
import random
import statistics
import subprocess
import sys
import time

import redis
import regrid_redis

secure = {"ssl": True, "ssl_ca_certs": os.environ["SECURE_CA"], "password": os.environ["SECURE_PASSWORD"]} if os.environ.get("SECURE") else {}


def connect() -> redis.Redis:
    return regrid_redis.exactly_once(redis.Redis("127.0.0.1", int(sys.argv[1]), **secure))


def key() -> str:
    return f"thin:{os.getpid()}:{int(random.paretovariate(0.3)) % 10_000}"


def megabytes(pid: int) -> float:
    """Return the proportional share of a process and its descendants."""
    with open(f"/proc/{pid}/smaps_rollup") as lines:
        own = next(int(line.split()[1]) for line in lines if line.startswith("Pss:")) / 1024
    children = subprocess.run(["pgrep", "-P", str(pid)], capture_output=True, check=False).stdout.split()
    return own + sum(megabytes(int(child)) for child in children if os.path.exists(f"/proc/{int(child)}"))


def piped(names: list[str]) -> float:
    began = time.perf_counter()
    with client.pipeline(transaction=False) as pipeline:
        for name in names:
            pipeline.incr(name)
        for name, count in zip(names, pipeline.execute(), strict=True):
            counts[name] = counts.get(name, 0) + 1
            assert count == counts[name]
    return (time.perf_counter() - began) * 1000


began = time.perf_counter()
client, counts, waits = connect(), {}, []
client.incr(f"thin:{os.getpid()}")
start = (time.perf_counter() - began) * 1000
for _ in range(3000):
    name, began = key(), time.perf_counter()
    count = client.incr(name)
    waits.append((time.perf_counter() - began) * 1e6)
    counts[name] = counts.get(name, 0) + 1
    assert count == counts[name]
spread = statistics.median(piped([key() for _ in range(1000)]) for _ in range(7))
hot = statistics.median(piped([f"thin:{os.getpid()}:hot"] * 1000) for _ in range(3))
if (child := os.fork()) == 0:
    os._exit(client.incr(f"thin:{os.getpid()}") != 1)
forked = "ok" if os.waitpid(child, 0)[1] == 0 else "FAILED"
p = statistics.quantiles(waits, n=100)
print(f"start {start:.0f} ms, lone {p[49]:.0f}/{p[98]:.0f} µs, 1000 spread {spread:.0f} ms, hot {hot:.0f} ms, {megabytes(os.getpid()):.0f} MB, fork {forked}")
