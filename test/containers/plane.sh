# Sourced by the tests of deploy/helm. It runs the test again in a network and mounts of its own, with the folder $work,
# and starts a real control plane there. That has no scheduler and no kubelet, so its pods run nothing.
# If needs_image is set, it first builds the binary for kubelet.sh.
#
# Needs root, openssl, and etcd, kube-apiserver, kube-controller-manager, kubectl and helm on PATH.
script=$(realpath "$0")
cd "$(dirname "$script")/../.." || exit

if [ $# = 0 ]; then
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	[ -z "${needs_image:-}" ] || CGO_ENABLED=0 go build -o "$work/image/regrid" ./cmd/regrid
	unshare --net --mount --pid --fork --mount-proc --kill-child "$script" "$work"
	exit
fi

work=$1
trap '[ $? = 0 ] || tail -n 5 "$work"/*.log' EXIT
export KUBECONFIG=$work/config HOME=$work

await() {
	local deadline=$((SECONDS + 60))
	until "$@" >/dev/null 2>&1; do
		((SECONDS < deadline)) || { echo "gave up waiting for: $*"; exit 1; }
		sleep 0.3
	done
}

# chart install|upgrade|template FLAGS...
chart() { helm "$1" regrid deploy/helm --set image=regrid:test "${@:2}"; }

ip link set lo up
openssl genrsa -out "$work/key" 2>/dev/null
echo secret,admin,admin,system:masters >"$work/tokens"
{
	kubectl config set-cluster test --server https://127.0.0.1:6443 --insecure-skip-tls-verify
	kubectl config set-credentials test --token secret
	kubectl config set-context test --cluster test --user test --namespace test
	kubectl config use-context test
} >/dev/null

etcd --data-dir "$work/etcd" >"$work/etcd.log" 2>&1 &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir "$work/certs" --token-auth-file "$work/tokens" \
	--bind-address 127.0.0.1 --advertise-address 192.0.2.1 --endpoint-reconciler-type none --service-cluster-ip-range 10.0.0.0/24 \
	--service-account-issuer test --service-account-key-file "$work/key" --service-account-signing-key-file "$work/key" >"$work/api.log" 2>&1 &
await kubectl get --raw /readyz
kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 \
	--controllers statefulset,deployment,replicaset,job,disruption,serviceaccount,garbagecollector,pvc-protection >"$work/controllers.log" 2>&1 &
kubectl create namespace test >/dev/null
await kubectl get serviceaccount default
