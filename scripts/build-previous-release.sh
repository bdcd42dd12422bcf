#!/usr/bin/env bash
# Builds the previous release from this repository's history, for tests of upgrades:
#
#   scripts/build-previous-release.sh /tmp/regrid-previous
#   regrid chaos --previous-binary /tmp/regrid-previous
#
# It exits with 3 if the history is not there, as in a shallow clone or a release archive.
set -euo pipefail
previous=8df9e75
out=$(realpath "${1:?name the binary to make}")
cd "$(dirname "$0")/.."

if ! git cat-file -e "$previous^{commit}" 2>/dev/null; then
	echo "commit $previous is not in this repository's history" >&2
	exit 3
fi
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git archive "$previous" go.mod go.sum client cmd internal | tar -x -C "$tree"
# Without its path in it, the build is cached from one run to the next.
go build -C "$tree" -trimpath -o "$out" ./cmd/regrid
