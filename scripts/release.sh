#!/usr/bin/env bash
# Builds dist/regrid-VERSION-linux-ARCH.tar.gz for each architecture named (by
# default amd64 and arm64): a static binary beside the whole tree, so that the manual's
# links work, the examples run and a Go program can take the client from it. DIST names another folder.
set -euo pipefail
cd "$(dirname "$0")/.."

version=$(go run -buildvcs=true ./cmd/regrid version | cut -d' ' -f2)
[ $# -gt 0 ] || set -- amd64 arm64
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
dist=${DIST:-dist}
mkdir -p "$dist"

for arch in "$@"; do
	name=regrid-$version-linux-$arch
	mkdir "$stage/$name"
	CGO_ENABLED=0 GOOS=linux GOARCH=$arch go build -trimpath -buildvcs=true -o "$stage/$name/regrid" ./cmd/regrid
	git ls-files -z | xargs -0 cp --parents -t "$stage/$name"
	tar -C "$stage" --sort=name --owner=0 --group=0 --mtime="@$(git log -1 --format=%ct)" -czf "$dist/$name.tar.gz" "$name"
	(cd "$dist" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
	echo "$dist/$name.tar.gz"
done
