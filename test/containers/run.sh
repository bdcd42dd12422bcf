#!/usr/bin/env bash
# Takes a cluster of deploy/helm through its life, with real nodes. Needs redis-cli, and what plane.sh and kubelet.sh do.
set -euo pipefail
needs_image=yes
# shellcheck source=test/containers/plane.sh
source "$(dirname "$0")/plane.sh"
source test/containers/kubelet.sh

all=(0 1 2 3 4)
ask() { REDISCLI_AUTH=$(cat "$work/creds/writer.password") redis-cli --tls --cacert "$work/creds/ca.pem" -h "${address[0]}" -p 7400 "$@"; }
has_none() { [ -z "$(kubectl get "$1" --output name)" ]; }
# founds_nothing REASON ARGS... runs the chart. A hook would make it time out.
founds_nothing() {
	chart "${@:2}" --timeout 20s | grep "No cluster was founded, since $1"
	has_none jobs
}
uninstall() {
	helm uninstall regrid >/dev/null
	for n; do stop KILL "$n" || true; done
	await has_none pods
}

"$work/image/regrid" creds --out "$work/creds" >/dev/null
rm "$work/creds/ca.key"

echo "-- before the founding the pods are live, and not ready; it waits for the last"
chart install >"$work/helm.log" 2>&1 &
installing=$!
for n in found 0 1 2 3; do start $n; done
probe 200 /healthz 0 1 2 3
probe 503 /readyz 0 1 2 3
await grep waiting "$work/found.log"
start 4
finish found
kubectl patch pod "$(spec found .metadata.name)" --subresource status --patch '{"status": {"phase": "Succeeded"}}' >/dev/null
wait $installing
probe 200 /readyz "${all[@]}"
ask SET ride airport | grep -x OK

echo "-- a program writes through the agent's sidecar, which stops cleanly"
kubectl create configmap regrid-ca --from-file "$work/creds/ca.pem" >/dev/null
kubectl apply --filename deploy/agent-sidecar.yaml >/dev/null
install -m 644 "$work/creds/ca.pem" "$work/regrid-ca"
start rides
await curl -sf --noproxy '*' "http://${address[rides]}:$(spec rides '.spec.containers[0].startupProbe.httpGet | "\(.port)\(.path)"')"
REDISCLI_AUTH=$(cat "$work/creds/writer.password") nsenter --net="$work/net-rides" \
	redis-cli -u "$(spec rides '.spec.containers[1].env[0].value')" INCR sidecar | grep -x 1
stop TERM rides
kubectl delete pod rides >/dev/null

echo "-- a backup is taken unasked"
start backup
await grep 'took a backup' "$work/backup.log"
port=$(spec backup '.spec.containers[0].ports[0].containerPort')
curl -s --noproxy '*' "http://${address[backup]}:$port/metrics" | grep '^regrid_backup_timestamp_seconds [1-9]'

echo "-- an export leaves and enters by a pipe"
(contain 0 export --addr localhost:7400) | cat >"$work/export"
(contain 0 import --addr localhost:7400) < <(sed 's/,"latest_id_unix_ms.*/}/' "$work/export") # without the wait for that time

echo "-- an upgrade and a rollback found nothing, and none drops two nodes"
founds_nothing 'this is an upgrade' upgrade
helm rollback regrid 1 --timeout 20s >/dev/null
has_none jobs
{ ! chart upgrade --set nodes=3; } 2>&1 | grep 'shrink by one at a time'

echo "-- a rolling update: each exits with 0, and returns at another address"
for n in 4 3 2 1 0; do
	stop TERM $n
	start $n
	probe 200 /readyz $n
done

echo "-- a new password in the secret needs no signal"
echo second-password >>"$work/creds/reader.password"
publish "${all[@]}"
PASSWORD=second-password probe 200 /metrics "${all[@]}"

echo "-- after a reinstall three pods serve the old data, since their markers have outlived them"
uninstall "${all[@]}" backup
founds_nothing '.* is left' install
for n in 0 1 2; do start $n; done
probe 200 /servingz 0 1 2
probe 503 /readyz 0 1 2
await ask -e GET ride
ask GET ride | grep -x airport

echo "-- a pod returns on another machine"
find "$work/shm-3" -mindepth 1 -delete
start 3
start 4
probe 200 /readyz "${all[@]}"
(contain 0 status --addr localhost:7400 --wait 1m)

echo "-- all nodes' volumes are lost; only the operator founds anew, and the backup restores the data"
uninstall "${all[@]}"
kubectl delete pvc --selector app.kubernetes.io/name=regrid >/dev/null
rm -r "$work"/volume-[0-4]
founds_nothing 'regrid-backups is left' install
for n in "${all[@]}" backup; do start "$n"; done
probe 503 /servingz "${all[@]}"
name=$(contain backup backup list | cut -d' ' -f1) # before the new cluster has a backup too
(contain 0 "$(helm get notes regrid | grep -o 'init --addr.*')" --wait 1m)
contain backup backup cat "$name" | contain 0 import
ask GET ride | grep -x airport

echo "-- the chart's note alone stops a founding, and so does one old volume, or not being able to look"
uninstall "${all[@]}" backup
kubectl delete pvc --all >/dev/null
founds_nothing 'regrid-installed is left' install --set backup.enabled=false
await fetch 4
uninstall
kubectl delete configmap/regrid-installed pvc/data-regrid-{0,1,2,3} >/dev/null
founds_nothing 'data-regrid-4 is left' install
chart template --namespace other | { ! grep 'kind: Job'; }

echo "-- without hostPaths, all pods meet the restricted Pod Security Standard"
kubectl create namespace strict >/dev/null
kubectl label namespace strict pod-security.kubernetes.io/enforce=restricted >/dev/null
kubectl config set-context test --namespace strict >/dev/null
chart install --values test/containers/other-values.yaml >"$work/helm.log" 2>&1 &
for n in 2 backup found; do await fetch $n; done
echo "-- passed"
