#!/usr/bin/env bash
# Lints all Python and JavaScript and the Go modules beside them, and checks the types of all but tests.
# Needs golangci-lint, npm and micromamba.
set -euo pipefail
cd "$(dirname "$0")/../.."
source .ci/retry.sh
source test/clients/environment.sh

install_tools
"$tools/bin/ruff" check --no-cache
"$tools/bin/ruff" format --no-cache --check clients examples test
"$tools/bin/mypy" --strict --cache-dir "$tools/mypy-cache" clients/python/regrid_redis examples/python

retry npm ci --silent --prefix clients/javascript
bin=clients/javascript/node_modules/.bin
git ls-files -z '*.js' | xargs -0 "$bin/eslint" --config clients/javascript/eslint.config.mjs
"$bin/tsc" -p clients/javascript
"$bin/tsc" -p clients/javascript/tsconfig.examples.json

for module in clients/go/regridredis test/clients/go; do
	(cd "$module" && golangci-lint run --allow-parallel-runners)
done
