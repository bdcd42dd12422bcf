#!/bin/bash
# Expected to fail.
# An id takes two of a command's 16,400 words, so an SADD of 16,398 members is refused through the Python package. CONTROL=1 leaves the package out.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/package.sh"
cluster 1
py <<'PY'
import redis
from program import *
from regrid_redis import exactly_once
client = redis.Redis("127.0.0.1", int(os.environ["P"]) + 1)
try:
    print((client if CONTROL else exactly_once(client)).sadd("k", *range(16398)), "members were added")
except redis.ResponseError as error:
    print(error)
    verdict(True)
PY
verdict $?
