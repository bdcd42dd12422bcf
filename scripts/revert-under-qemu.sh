#!/usr/bin/env bash
# Puts a real virtual machine back to a snapshot with its memory, and checks that no write is lost.
#
#   scripts/revert-under-qemu.sh [SOURCE:EVENT:OUTCOME...]      (default: the cases below)
#
# n1 runs in the guest, with the user and rights that deploy/regrid.service gives it. n3 is killed, the guest is saved, n1 and n2
# acknowledge a write, n2 is killed, the guest is loaded, and n3 starts. SOURCE is n1's --generation. EVENT is new-id (a new QEMU
# loads the snapshot), same-id (the running one does) or migration (the snapshot is taken after the write). OUTCOME is what n1 and
# n3 do: wait for n2, or serve the old value or the new one.
#
# Needs root, Debian 12 on amd64, and its qemu-system-x86 and qemu-utils. It downloads a kernel and BusyBox once. The guest is
# emulated, in a network of its own. A case takes about a minute. REGRID_BIN names a static binary in place of this tree's.
set -euo pipefail
cd "$(dirname "$0")/.."

cases=(
	none:new-id:old # shows that the story loses a write
	auto:new-id:wait auto:same-id:wait auto:migration:wait
	qemu-id:new-id:wait qemu-id:migration:new qemu-id:same-id:old # the last is the miss that status names
	kernel-log:new-id:wait
)
debian=${XDG_CACHE_HOME:-$HOME/.cache}/regrid-ci/guest
guest=10.0.2.15 host=10.0.2.2 # as QEMU's own network has them
join=$guest:8401,$host:8402,$host:8403

download() (
	mkdir -p "$debian" && cd "$debian"
	apt-get -qq download busybox-static "$(apt-cache depends linux-image-6.12-cloud-amd64 | awk '/Depends/ { print $2 }')"
	for package in *.deb; do dpkg-deb -x "$package" unpacked && rm "$package"; done
	mv unpacked root
)

make_initrd() {
	local root=$work/initrd module
	mkdir -p "$root"/{bin,dev,proc,sys,data}
	cp "$debian/root/bin/busybox" "$root/bin" && cp "$work/regrid" "$root"
	{ echo /usr/bin/setpriv && ldd /usr/bin/setpriv | grep -o '/[^ ]*'; } | xargs cp --parents -t "$root"
	for module in failover net_failover virtio_net virtio_blk qemu_fw_cfg; do
		find "$debian/root" -name "$module.ko.xz" -exec xz -dc {} + >"$root/$module.ko"
	done
	cat >"$root/init" <<-INIT
		#!/bin/busybox sh
		/bin/busybox --install -s /bin
		mount -t proc - /proc; mount -t sysfs - /sys; mount -t devtmpfs - /dev; mkdir /dev/shm; mount -t tmpfs - /dev/shm
		for module in failover net_failover virtio_net virtio_blk qemu_fw_cfg; do insmod /\$module.ko; done
		ip link set lo up; ip link set eth0 up; ip address add $guest/24 dev eth0
		mount /dev/vda /data; chown 1000 /data
		$(sed -n 's/^ExecStartPre=-+//p' deploy/regrid.service)
		/usr/bin/setpriv --reuid 1000 --regid 1000 --clear-groups --inh-caps +syslog --ambient-caps +syslog --no-new-privs \\
			/regrid serve --dir /data/n1 --name n1 --host n1 --insecure --max-memory 256MiB --listen $guest:7401 --peer-listen $guest:8401 --join $join
	INIT
	chmod +x "$root/init"
	(cd "$root" && find . | bin/busybox cpio -o -H newc 2>/dev/null) >"$work/initrd.cpio"
}

start_guest() { # source, and more of QEMU's flags
	rm -f "$run"/monitor.* && mkfifo "$run"/monitor.{in,out}
	qemu-system-x86_64 -accel tcg -smp 2 -m 768 -nodefaults -display none -no-reboot -device vmgenid,guid=auto \
		-kernel "$debian"/root/boot/vmlinuz-* -initrd "$work/initrd.cpio" -append "console=ttyS0 quiet panic=-1 REGRID_GENERATION=$1" \
		-drive "file=$run/disk.qcow2,if=virtio" -chardev "file,id=log,path=$run/n1.log,append=on" -serial chardev:log -qmp "pipe:$run/monitor" \
		-nic "user,model=virtio-net-pci,hostfwd=tcp:$guest:7401-:7401,hostfwd=tcp:$guest:8401-:8401" "${@:2}" &
	pid[1]=$!
	exec 3<>"$run/monitor.in" 4<>"$run/monitor.out"
	qmp '{"execute": "qmp_capabilities"}'
}

qmp() {
	local line
	echo "$1" >&3
	while read -r -t 120 line <&4; do
		case $line in '{"return": {}}'* | '{"return": ""}'*) return ;; '{"return'* | '{"error'*) break ;; esac
	done
	fail "QEMU answers $1 with: $line"
}
monitor() { qmp "{\"execute\": \"human-monitor-command\", \"arguments\": {\"command-line\": \"$1\"}}"; }

start_node() {
	"$work/regrid" serve --dir "$run/n$1" --name "n$1" --host "n$1" --marker-dir "$markers" --insecure --join $join \
		--listen "0.0.0.0:740$1" --advertise "$host:740$1" --peer-listen "0.0.0.0:840$1" --peer-advertise "$host:840$1" 2>>"$run/n$1.log" &
	pid[$1]=$!
}
stop() { for i; do kill -9 "${pid[i]}" && wait "${pid[i]}" || true; unset "pid[i]"; done 2>/dev/null; }
fail() { tail -n 15 "$run"/n?.log && echo "FAILED: $*" && exit 1; }

await() { # seconds node command: prints the first reply that is no error, or else the last
	local end=$((SECONDS + $1)) reply
	while reply=$(ask "$2" "$3") && [[ -z $reply || $reply = -* ]] && ((SECONDS < end)); do sleep 0.1; done
	echo "$reply"
}
ask() { (exec 5<>"/dev/tcp/$1/${ports[$1]}" && printf '%s\r\nQUIT\r\n' "$2" >&5 && timeout 5 cat <&5 | tr -d '\r' | grep -v '^\$' | head -n 1) 2>/dev/null || true; }
declare -A ports=([$guest]=7401 [$host]=7403)
write() { [ "$(await 60 $guest "SET k $1")" = +OK ] || fail "SET k $1"; }

tell() { # source event outcome
	local outcome last
	run=$(mktemp -d -p "$work")
	truncate -s 300M "$run/disk" && mkfs.ext4 -q "$run/disk" && qemu-img convert -O qcow2 "$run/disk" "$run/disk.qcow2"
	start_guest "$1" && start_node 2 && start_node 3
	timeout 120 sh -c 'until grep -qs msg=serving "$0"; do sleep 0.2; done' "$run/n1.log" || fail "the guest does not start"
	# On a slow machine init may give up waiting, though the cluster is founded.
	"$work/regrid" init --addr $guest:7401,$host:7402,$host:7403 >"$run/status" 2>&1 || true
	"$work/regrid" status --addr $host:7402 --wait 180s >>"$run/status" 2>&1 || fail "$(cat "$run/status")"
	grep -o 'snapshots on n1.*' "$run/status" || true
	stop 3 && write old
	[ "$2" = migration ] || monitor 'savevm saved'
	write new
	[ "$2" != migration ] || { monitor stop && monitor 'savevm saved'; }
	stop 2
	case $2 in
	new-id) stop 1 && start_guest "$1" -loadvm saved ;;
	*) monitor 'loadvm saved' && monitor cont ;;
	esac
	start_node 3
	outcome=$(await 30 $host 'GET k')
	[[ $outcome != -* ]] || outcome='wait'
	start_node 2
	last=$(await 180 $host 'GET k')
	echo "$1, $2: n1 and n3: $outcome; with n2: $last; n1 started anew $(grep -c 'starting anew' "$run/n1.log" || true) times"
	[ "$outcome" = "$3" ] && [[ $3 = old || $last = new ]] || fail "expected $3"
	stop 1 2 3 && rm -r "$run"
}

if [ -z "${IN_OWN_NETWORK:-}" ]; then
	[ -d "$debian/root" ] || download
	IN_OWN_NETWORK=1 exec unshare --net "scripts/${0##*/}" "$@"
fi
ip link set lo up && ip address add $host/32 dev lo && ip route add local $guest dev lo src $host
pid=() work=$(mktemp -d) markers=$(mktemp -d -p /dev/shm)
trap 'stop "${!pid[@]}"; rm -rf "$work" "$markers"' EXIT
export REGRID_GENERATION=none # for n2 and n3
if [ -n "${REGRID_BIN:-}" ]; then cp "$REGRID_BIN" "$work/regrid"; else CGO_ENABLED=0 go build -o "$work/regrid" ./cmd/regrid; fi
make_initrd
[ $# = 0 ] || cases=("$@")
for case in "${cases[@]}"; do
	IFS=: read -r source event outcome <<<"$case"
	tell "$source" "$event" "$outcome"
done
echo "every case is as expected"
