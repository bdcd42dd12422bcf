#!/usr/bin/env bash
# Tries deploy/kubernetes.yml and deploy/rollout.sh on a real control plane. There is no kubelet: this script
# says which pods are ready, and they run nothing.
#
# Needs root, openssl, and etcd, kube-apiserver, kube-controller-manager and kubectl on PATH. It uses a network of its own.
set -euo pipefail
script=$(realpath "$0")
cd "$(dirname "$script")/../.."

if [ $# = 0 ]; then
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	unshare --net --pid --fork --mount-proc --kill-child "$script" "$work"
	exit
fi

work=$1
trap '[ $? = 0 ] || tail -n 5 "$work"/*.log' EXIT
export KUBECONFIG=$work/config HOME=$work
ip link set lo up
openssl genrsa -out "$work/key" 2>/dev/null
echo secret,admin,admin,system:masters >"$work/tokens"
{
	kubectl config set-cluster test --server https://127.0.0.1:6443 --insecure-skip-tls-verify
	kubectl config set-credentials test --token secret
	kubectl config set-context test --cluster test --user test
	kubectl config use-context test
} >/dev/null

await() {
	local deadline=$((SECONDS + 60))
	until "$@" >/dev/null 2>&1; do
		((SECONDS < deadline)) || { echo "gave up waiting for: $*"; exit 1; }
		sleep 0.3
	done
}
uids() { kubectl get pods --output jsonpath='{.items[*].metadata.uid}'; }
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

etcd --data-dir "$work/etcd" >"$work/etcd.log" 2>&1 &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir "$work/certs" --token-auth-file "$work/tokens" \
	--bind-address 127.0.0.1 --advertise-address 192.0.2.1 --endpoint-reconciler-type none --service-cluster-ip-range 10.0.0.0/24 \
	--service-account-issuer test --service-account-key-file "$work/key" --service-account-signing-key-file "$work/key" >"$work/api.log" 2>&1 &
await kubectl get --raw /readyz
kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 \
	--controllers statefulset,disruption,serviceaccount >"$work/controllers.log" 2>&1 &

kubectl apply --filename deploy/kubernetes.yml >/dev/null
report True 2 3 4
report False 0 1
known=$(uids)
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
echo ok
