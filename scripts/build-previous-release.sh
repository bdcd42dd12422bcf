#!/usr/bin/env bash
# Builds an earlier release from this repository's history, for tests of upgrades and for comparisons:
#
#   scripts/build-previous-release.sh /tmp/regrid-previous [1|3|4|5|6|7|8]     (default: 7)
#   regrid chaos --previous-binary /tmp/regrid-previous
#
# A third argument names a program's folder, which is then built instead, with that release's Go client.
# It exits with 3 if the history is not there, as in a shallow clone or a release archive.
set -euo pipefail
commits=([1]=7b7b6a5 [3]=8df9e75 [4]=80ced39 [5]=ed15fc2 [6]=f835d525 [7]=8cf0c54d [8]=1646c02a)
previous=${commits[${2:-7}]:?the release must be 1, or 3 to 8}
out=$(realpath "${1:?name the binary to make}")
cd "$(dirname "$0")/.."

if ! git cat-file -e "$previous^{commit}" 2>/dev/null; then
	echo "commit $previous is not in this repository's history" >&2
	exit 3
fi
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git archive "$previous" go.mod go.sum client cmd examples internal | tar -x -C "$tree"
[ $# -lt 3 ] || cp -r "$3" "$tree/cmd/"
# Without its path in it, the build is cached from one run to the next.
go build -C "$tree" -trimpath -o "$out" "./cmd/$(basename "${3:-regrid}")"
