#!/usr/bin/env bash
# Checks that an interrupted install leaves nothing that would found the next one's nodes.
set -euo pipefail
# shellcheck source=test/containers/plane.sh
source "$(dirname "$0")/plane.sh"

has_founder() { kubectl get pods --selector app.kubernetes.io/name=regrid-found --output name | grep -q .; }
has_none() { kubectl get pod regrid-0 && ! has_founder; }

helm install regrid deploy/helm --set image=regrid:test --timeout 15m >"$work/helm.log" 2>&1 &
await has_founder
kill $!
wait $! || true
helm uninstall regrid --wait >/dev/null
chart install --set found=false --timeout 2m | grep 'No cluster was founded'
await has_none
echo ok
