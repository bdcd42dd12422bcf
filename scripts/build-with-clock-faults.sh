#!/bin/sh
# Builds a regrid binary whose wall clock `regrid chaos --wrong-clocks` can move.
#
# Linux has one wall clock for the whole machine, and Go reads it without libc,
# so neither a namespace nor libfaketime can move it for one process. This build
# lays a changed time.Now over the standard library; regrid's own code is as it
# ships. It also takes CHAOS_BOOT_ID for the kernel's boot id, so that a test can
# feign a reboot. Never deploy the result.
set -eu
out=${1:?usage: scripts/build-with-clock-faults.sh OUTPUT}
repo=$(cd "$(dirname "$0")/.." && pwd)
out=$(realpath -m "$out")
cd "$repo"
original=$(go env GOROOT)/src/time/time.go
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

sed 's/^\tsec, nsec, mono := runtimeNow()$/&\n\tsec += WallOffset()/' "$original" >"$work/time.go"
if cmp -s "$original" "$work/time.go"; then
	echo "time.Now has changed in this version of Go; update $0" >&2
	exit 1
fi
echo 'var WallOffset = func() int64 { return 0 }' >>"$work/time.go"

files=$(go env GOROOT)/src/os/file.go
feign='if id := Getenv("CHAOS_BOOT_ID"); id != "" \&\& name == "/proc/sys/kernel/random/boot_id" { return []byte(id), nil }'
sed "s|^func ReadFile(name string) .*{\$|&\n$feign|" "$files" >"$work/file.go"
if cmp -s "$files" "$work/file.go"; then
	echo "os.ReadFile has changed in this version of Go; update $0" >&2
	exit 1
fi

cat >"$work/clock.go" <<'GO'
package main

import (
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

func init() {
	path := os.Getenv("CHAOS_CLOCK_FILE")
	if path == "" || os.WriteFile(path+".seen", nil, 0o600) != nil {
		return
	}
	var offset atomic.Int64
	follow := func() {
		text, _ := os.ReadFile(path)
		if seconds, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			offset.Store(seconds)
		}
	}
	follow()
	time.WallOffset = offset.Load
	go func() {
		for range time.Tick(10 * time.Millisecond) {
			follow()
		}
	}()
}
GO

cat >"$work/overlay.json" <<JSON
{"Replace": {"$original": "$work/time.go", "$files": "$work/file.go", "$repo/cmd/regrid/clock_faults.go": "$work/clock.go"}}
JSON
CGO_ENABLED=0 go build -overlay "$work/overlay.json" -o "$out" ./cmd/regrid
