#!/usr/bin/env bash
# Lints all Ruby, PHP and Java. Needs Debian's rubocop, php-codesniffer and checkstyle.
# C# is left out: its analyzers need the example's Redis client, which Debian and conda-forge lack.
set -euo pipefail
cd "$(dirname "$0")/.."

git ls-files -z '*.rb' | xargs -0 rubocop --lint --config .ci/rubocop.yml --format quiet
# Each PHP program is one file, whatever classes it has.
git ls-files -z '*.php' | xargs -0 phpcs -q -n --standard=PSR12 --exclude=PSR1.Classes.ClassDeclaration
git ls-files -z '*.java' | xargs -0 checkstyle -c .ci/checkstyle.xml
