#!/usr/bin/env bash
# Puts the prototype together in a folder, from today's packages and its own files: python/regrid_redis and javascript.
set -euo pipefail
cd "$(dirname "$0")"
mkdir -p "$1/python" "$1/javascript"
cp -r ../python/regrid_redis "$1/python"
cp python/*.py "$1/python/regrid_redis"
sed -i 's/\._\(non\)\?blocking import/._thin import/' "$1"/python/regrid_redis/{__init__,asyncio}.py
cp -r ../javascript/{src,package.json} "$1/javascript"
cp javascript/*.js "$1/javascript/src"
