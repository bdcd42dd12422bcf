# Sourced after lib.sh. Harms the links between nodes, in a network of the test's own. Needs root.
inside --net; tools ip nft tc setpriv
ip link set lo up mtu 1500 gso_max_size 1500 gso_max_segs 1 || broken ip
nft 'add table inet harm; add chain inet harm out { type filter hook output priority 0; }; add chain inet harm in { type filter hook input priority 0; }' || exit 3
cat >"$W/grouped" <<'SH'
#!/bin/sh
# arguments: regrid serve --dir DIR/nI ...; the group 700I tells that node's packets apart
exec setpriv --regid "700${4##*/n}" --clear-groups "$@"
SH
chmod +x "$W/grouped"; UNDER=$W/grouped; export GOMAXPROCS=2
narrow() { # Mbit/s i...: each of these nodes sends no faster to its peers
	local rate=$1 i port; shift
	tc qdisc add dev lo root handle 1: htb || exit 3
	for i; do
		tc class add dev lo parent 1: classid 1:1$i htb rate ${rate}mbit && tc qdisc add dev lo parent 1:1$i bfifo limit $((rate * 5000)) || exit 3
		for port in sport dport; do nft add rule inet harm out meta skgid 700$i tcp $port $((P + 21))-$((P + 29)) meta priority set 1:1$i || exit 3; done
	done 2>/dev/null
}
drop() { # i j: what node i sends to node j on its own connections is lost
	nft add rule inet harm out meta skgid 700$1 th dport $((P + 20 + $2)) drop || exit 3
}
