# Sourced after plane.sh. It runs that plane's pods, with namespaces in place of a container engine: each is PID 1 and
# user 65532, in a read-only root that holds only the static binary, with an address of its own.
# Arguments, variables and the secret's files are those that the pod and the Containerfile name.
#
# A pod goes by 0 to 4 here, or by found, backup or rides. Needs jq, iproute2, util-linux and curl.
user=65532 addresses=10
declare -A address pid

mkdir -p "${work:?}"/image/{data,creds,markers,machine,proc,etc,regrid-ca} "$work/etc" "$work/regrid-ca"
ip link add pods up type bridge
ip addr add 10.9.0.1/24 dev pods

# fetch POD keeps what the control plane says of it, for spec POD FILTER. Only its first container runs, which is a sidecar if it has one.
fetch() {
	kubectl get pods --output json | jq -e "first(.items[] | select(.metadata.name | test(\"^(regrid-)?$1\")))
		| .spec.containers = .spec.initContainers + .spec.containers" >"$work/$1.json"
}
spec() { jq -r "$2" "$work/$1.json"; }

variables() {
	sed -n 's/^ENV //p' deploy/Containerfile
	jq -r --arg zone "zone-$((${1//[a-z]/0} % 3))" '
		.metadata as {$name, $namespace}
		| {"metadata.name": $name, "metadata.namespace": $namespace, "spec.nodeName": "machine-of-\($name)"} as $fields
		| .spec.containers[0].env[]? | "\(.name)=\(.value // $fields[.valueFrom.fieldRef.fieldPath] // $zone)"
		| gsub("\\$\\(REGRID_NAME\\)"; $name) | gsub("\\$\\(NAMESPACE\\)"; $namespace)' "$work/$1.json"
	echo GOMAXPROCS=2
}

# contain POD ARGS becomes regrid in the pod's container.
contain() {
	local n=$1
	shift
	exec nsenter --net="$work/net-$n" unshare --mount --pid --fork --kill-child bash -ec "
		mount --bind -o ro $work/image $work/image; cd $work/image
		mount --bind ../volume-$n data; mount --bind ../shm-$n markers
		mount --bind -o ro ../secret-$n creds; mount --bind -o ro ../regrid-ca regrid-ca; mount --bind -o ro ../etc etc; mount -t proc proc proc
		exec env -i $(variables "$n" | xargs) $(command -v unshare) --root=. --setgid=$user --setuid=$user /regrid $*"
}

# start POD gives it a new address, and the volume and machine that it had.
start() {
	local n=$1 link=pod$((++addresses)) i
	await fetch "$n"
	[ -d "$work/volume-$n" ] || install -d -g $user -m 2770 "$work/volume-$n" # as fsGroup leaves it
	[ -d "$work/shm-$n" ] || mount --mkdir -t tmpfs -o mode=1777 shm "$work/shm-$n"
	publish "$n"
	address[$n]=10.9.0.$addresses
	touch "$work/net-$n"
	unshare --net="$work/net-$n" true
	ip link add "$link" master pods up type veth peer eth0 netns "$work/net-$n"
	nsenter --net="$work/net-$n" sh -ec "ip addr add ${address[$n]}/24 dev eth0; ip link set eth0 up; ip link set lo up"
	printf '127.0.0.1 localhost\n%s regrid\n' "${address[0]:-127.0.0.1}" >"$work/hosts"
	for i in "${!address[@]}"; do
		echo "${address[$i]} regrid-$i.regrid-nodes regrid-$i.regrid-nodes.test.svc"
	done >>"$work/hosts"
	mv "$work/hosts" "$work/etc"
	contain "$n" "$(spec "$n" '.spec.containers[0].args | @sh')" >>"$work/$n.log" 2>&1 &
	pid[$n]=$!
}

# finish POD returns its exit status.
finish() {
	umount "$work/net-$1"
	wait "${pid[$1]}"
}

# stop SIGNAL POD signals its PID 1 first.
stop() {
	kill "-$1" "$(pgrep -P "${pid[$2]}")"
	finish "$2"
}

# publish POD... replaces the secret's files by those in $work/creds as the kubelet does, by turning one link.
publish() {
	local n secret version file
	for n; do
		secret=$work/secret-$n
		mkdir -p "$secret"
		version=$(mktemp -d "$secret/..XXXX")
		for file in $(spec "$n" '.spec.volumes[].secret.items[]?.key // "."'); do cp -r "$work/creds/$file" "$version"; done
		chgrp -R $user "$version" && chmod -R g+rX "$version"
		ln -s "${version##*/}" "$secret/..next" && mv -T "$secret/..next" "$secret/..data"
		for file in "$version"/*; do ln -sf "..data/${file##*/}" "$secret"; done
	done
}

gives() { [ "$(curl -sk --noproxy '*' -m 2 -o /dev/null -w '%{http_code}' ${PASSWORD:+-u ":$PASSWORD"} "https://${address[$3]}:9400$2")" = "$1" ]; }

# probe STATUS PATH POD... waits until each answers so. PASSWORD is optional.
probe() {
	local n
	for n in "${@:3}"; do await gives "$1" "$2" "$n"; done
}
