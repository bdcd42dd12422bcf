#!/usr/bin/env bash
# Runs five nodes as deploy/kubernetes.yml would, with namespaces in place of a container engine:
# each is PID 1 and user 65532, in a read-only root that holds only the static binary, with an
# address of its own. The variables come from the manifest and the Containerfile.
#
# Needs root, Go, iproute2, util-linux and curl. It uses a network and mounts of its own.
set -euo pipefail
script=$(realpath "$0")
cd "$(dirname "$script")/../.."

if [ $# = 0 ]; then
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	mkdir -p "$work"/image/{data,creds,markers,machine,proc,etc}
	CGO_ENABLED=0 go build -trimpath -o "$work/image/regrid" ./cmd/regrid
	unshare --net --mount --pid --fork --mount-proc --kill-child "$script" "$work"
	exit
fi

work=$1 user=65532 addresses=10
declare -a address pid
trap '[ $? = 0 ] || tail -n 5 "$work"/*.log' EXIT

# variables N prints those of a pod.
variables() {
	sed -n 's/^ENV //p' deploy/Containerfile | tr ' ' '\n'
	sed -nE 's/.*\{name: (REGRID_\w+), value: "?([^"]*)"?\}/\1=\2/p' deploy/kubernetes.yml |
		sed "s/\$(REGRID_NAME)/regrid-$1/; s/\$(NAMESPACE)/test/"
	echo "REGRID_NAME=regrid-$1 REGRID_HOST=machine-$1 REGRID_ZONE=zone-$(($1 % 3)) GOMAXPROCS=2"
}

# contain N ARGS becomes regrid in a container of a pod.
contain() {
	local n=$1
	shift
	exec nsenter --net="$work/net-$n" unshare --mount --pid --fork --kill-child bash -ec "
		mount --bind -o ro $work/image $work/image; cd $work/image
		mount --bind ../volume-$n data; mount --bind ../shm-$n markers
		mount --bind -o ro ../secret creds; mount --bind -o ro ../etc etc; mount -t proc proc proc
		exec env -i $(variables "$n" | xargs) $(command -v unshare) --root=. --setgid=$user --setuid=$user /regrid $*"
}

# start N makes a pod, with a new address.
start() {
	local n=$1 link=pod$((++addresses))
	address[n]=10.9.0.$addresses
	unshare --net="$work/net-$n" true
	ip link add "$link" master pods up type veth peer eth0 netns "$work/net-$n"
	nsenter --net="$work/net-$n" sh -ec "ip addr add ${address[n]}/24 dev eth0; ip link set eth0 up; ip link set lo up"
	echo "127.0.0.1 localhost" >"$work/hosts"
	for i in "${!address[@]}"; do
		echo "${address[i]} regrid-$i.regrid-nodes regrid-$i.regrid-nodes.test.svc"
	done >>"$work/hosts"
	mv "$work/hosts" "$work/etc"
	contain "$n" serve >>"$work/$n.log" 2>&1 &
	pid[n]=$!
}

# stop SIGNAL N signals a pod's PID 1, and returns its exit status.
stop() {
	kill "-$1" "$(pgrep -P "${pid[$2]}")"
	umount "$work/net-$2"
	wait "${pid[$2]}"
}

# publish replaces the secret's files as the kubelet does, by turning one link.
publish() {
	local version
	version=$(mktemp -d "$work/secret/..XXXX")
	cp "$work"/creds/{*.pem,node.key,*.password} "$version"
	chgrp -R $user "$version" && chmod -R g+rX "$version"
	ln -s "${version##*/}" "$work/secret/..next" && mv -T "$work/secret/..next" "$work/secret/..data"
	for file in "$version"/*; do ln -sf "..data/${file##*/}" "$work/secret"; done
}

# await STATUS PATH N... waits until each pod answers so. PASSWORD is optional.
await() {
	local want=$1 path=$2 deadline=$((SECONDS + 60)) n
	shift 2
	for n; do
		until [ "$(curl -sk --noproxy '*' -m 2 -o /dev/null -w '%{http_code}' ${PASSWORD:+-u ":$PASSWORD"} "https://${address[n]}:9400$path")" = "$want" ]; do
			[ $SECONDS -lt $deadline ] || { echo "$path of regrid-$n never gave $want" && return 1; }
			sleep 0.2
		done
	done
}

all=(0 1 2 3 4)
ip link add pods up type bridge
ip addr add 10.9.0.1/24 dev pods
mkdir "$work/secret" "$work/etc"
"$work/image/regrid" creds --out "$work/creds" >/dev/null
publish
for n in "${all[@]}"; do
	install -d -g $user -m 2770 "$work/volume-$n" # as fsGroup leaves it
	mkdir "$work/shm-$n" && mount -t tmpfs -o mode=1777 shm "$work/shm-$n"
	touch "$work/net-$n"
	start "$n"
done

echo "-- before init the pods are live, and not ready"
await 200 /healthz "${all[@]}"
await 503 /readyz "${all[@]}"
(contain 0 init --addr "$(printf 'regrid-%s.regrid-nodes:7400\n' "${all[@]}" | paste -sd,)")
await 200 /readyz "${all[@]}"

echo "-- a backup leaves and enters by a pipe"
(contain 0 export --addr localhost:7400) | cat >"$work/backup"
(contain 0 import --addr localhost:7400) < <(sed 's/,"latest_id_unix_ms.*/}/' "$work/backup") # without the wait for that time

echo "-- a rolling update: each exits with 0, and returns at another address"
for n in 4 3 2 1 0; do
	stop TERM $n
	start $n
	await 200 /readyz $n
done

echo "-- a new password in the secret needs no signal"
echo second-password >>"$work/creds/reader.password"
publish
PASSWORD=second-password await 200 /metrics "${all[@]}"

echo "-- all pods are killed, and three serve again, since their markers have outlived them"
for n in "${all[@]}"; do stop KILL "$n" || true; done
for n in 0 1 2; do start $n; done
await 200 /servingz 0 1 2
await 503 /readyz 0 1 2

echo "-- a pod returns on another machine"
find "$work/shm-3" -mindepth 1 -delete
start 3
start 4
await 200 /readyz "${all[@]}"
(contain 0 status --addr localhost:7400 --wait 1m)
echo "-- passed"
