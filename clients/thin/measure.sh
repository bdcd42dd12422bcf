#!/usr/bin/env bash
# Runs each design in turn, three times. Needs REGRID, OPEN_PORT, SECURE_PORT, SECURE_CA, SECURE_PASSWORD, and ioredis on NODE_PATH.
set -euo pipefail
cd "$(dirname "$0")"
thin=$(mktemp -d)
trap 'rm -r "$thin"' EXIT
./assemble.sh "$thin"
for _ in 1 2 3; do
	echo "python today: $(PYTHONPATH=../python "$1" -B measure.py "$OPEN_PORT")"
	echo "python thin: $(PYTHONPATH=$thin/python "$1" -B measure.py "$OPEN_PORT")"
	echo "python own ids: $(REGRID_THIN_IDS=own PYTHONPATH=$thin/python "$1" -B measure.py "$OPEN_PORT")"
	echo "python TLS today: $(SECURE=1 PYTHONPATH=../python "$1" -B measure.py "$SECURE_PORT")"
	echo "python TLS thin: $(SECURE=1 PYTHONPATH=$thin/python "$1" -B measure.py "$SECURE_PORT")"
	echo "ioredis today: $(node measure.js "$PWD/../javascript" "$OPEN_PORT")"
	echo "ioredis thin: $(node measure.js "$thin/javascript" "$OPEN_PORT")"
done
