#!/bin/bash
# Expected to fail.
# On a real control plane, `kubectl delete pod` takes a third pod of five while two are not ready, and `helm rollback` takes four of nine at once.
# Needs what test/containers/plane.sh does. CONTROL=1 asks for the same by an eviction and by `helm upgrade`, which are refused.
if [ -z "${ON_PLANE:-}" ]; then
	. "$(dirname "$0")/../lib.sh"
	tools etcd kube-apiserver kube-controller-manager kubectl helm
	ON_PLANE=1 "$0"; verdict $?
fi
set -euo pipefail
. "$(dirname "$0")/../../containers/plane.sh"
cd "$(dirname "$script")/../../.."
uid() { kubectl get pod regrid-4 --ignore-not-found --output jsonpath='{.metadata.uid}'; }
chart install --set found=false >/dev/null
for n in 2 3 4; do
	await kubectl patch pod regrid-$n --subresource status --patch '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}'
done
before=$(uid)
if ((${CONTROL:-0})); then
	kubectl create --raw /api/v1/namespaces/test/pods/regrid-4/eviction --filename - <<<'{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "regrid-4"}}' || true
else kubectl delete pod regrid-4 || true; fi
after=$(uid)
chart upgrade --set nodes=9 >/dev/null
if ((${CONTROL:-0})); then chart upgrade --set nodes=5 || true; else helm rollback regrid 1 || true; fi
nodes=$(kubectl get statefulset regrid --output jsonpath='{.spec.replicas}'); echo "$nodes of 9 pods are left"
trap - EXIT
[[ $before = "$after" && $nodes = 9 ]] || exit 10
