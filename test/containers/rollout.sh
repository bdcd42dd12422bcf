#!/usr/bin/env bash
# Tries deploy/helm and deploy/rollout.sh on the control plane of plane.sh. This script says which pods are ready.
set -euo pipefail
# shellcheck source=test/containers/plane.sh
source "$(dirname "$0")/plane.sh"

uids() { kubectl get pods --selector app.kubernetes.io/name=regrid --output jsonpath='{.items[*].metadata.uid}'; }
# report True|False N... speaks for the kubelets of some pods.
report() {
	local ready=$1 n
	shift
	for n; do
		await kubectl patch pod "regrid-$n" --subresource status \
			--patch '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "'"$ready"'"}]}}'
	done
}
# expect_still WHY checks that no pod is replaced for a while.
expect_still() {
	sleep 4
	[ "$(uids)" = "$known" ] || { echo "a pod was replaced $1"; exit 1; }
}
is_new() { uid=$(kubectl get pod "regrid-$1" --output jsonpath='{.metadata.uid}') && [[ $known != *"$uid"* ]]; }
# expect_replaced N checks that this pod is, and no other until it is ready.
expect_replaced() {
	await is_new "$1"
	[ "$(uids | tr ' ' '\n' | grep -cFf <(tr ' ' '\n' <<<"$known"))" = 4 ] || { echo "more than regrid-$1 was replaced"; exit 1; }
	known=$(uids)
	expect_still "before regrid-$1 was ready"
}

# It starts as release 5's manifest would have, which had the default strategy.
chart template --show-only templates/nodes.yaml | grep -v updateStrategy | kubectl apply --filename - >/dev/null
report True 2 3 4
report False 0 1
known=$(uids)
sed -n '/^Release 5 came with a plain manifest/,/^#/p' CHANGELOG.md | grep -E '^(kubectl|helm) ' | bash -e | grep 'No cluster was founded'
chart upgrade --reset-then-reuse-values --set image=regrid:next >/dev/null
kubectl rollout restart statefulset regrid >/dev/null
expect_still "by Kubernetes itself"
deploy/rollout.sh >"$work/rollout.log" 2>&1 &
rollout=$!
expect_still "while two were not ready"
report True 0
for n in 1 4 3 2 0; do
	expect_replaced $n
	report True $n
done
wait $rollout
cat "$work/rollout.log"

# refused WHY COMMAND...
refused() { ! "${@:2}" >"$work/refusal.log" 2>&1 && grep -q "$1" "$work/refusal.log"; }
await kubectl delete pod regrid-4 --dry-run=server
report False 0 1
await refused "may need this one" kubectl delete pod regrid-4 --dry-run=server
kubectl delete pod regrid-0 regrid-1 --dry-run=server
# The guard still follows the budget after it has been taken away and put back.
chart upgrade --set guard=false >/dev/null
await kubectl delete pod regrid-4 --dry-run=server
chart upgrade --set guard=true >/dev/null
await refused "may need this one" kubectl delete pod regrid-4 --dry-run=server
report True 0 1
await kubectl delete pod regrid-4 --dry-run=server
chart upgrade --set nodes=9 --force-conflicts >/dev/null
refused "one at a time" helm rollback regrid
refused "one at a time" kubectl scale statefulset regrid --replicas 7
for nodes in 8 0 8; do kubectl scale statefulset regrid --replicas $nodes; done
echo ok
