#!/bin/bash
# Expected to fail.
# Two of five nodes are away, and one of them is declared lost. A third then reboots, and no slot serves until the operator acts.
# CONTROL=1 leaves the node in the cluster.
source "$(dirname "$0")/../lib.sh"; source "$KNOWN/machines.sh"
cluster 5
must +OK 1 SET k 1
crash n4 n5; sleep 5
must 1 1 GET k
[ -n "${CONTROL:-}" ] || "$BIN" node remove n4 --lost --addr "$(list $P 1 2 3)" >/dev/null || broken "node remove"
stop n3; boot n3; start n3 3
got=$(await 15 1 GET k); echo "$got"
case $got in 1) exit 0 ;; -*CLUSTERDOWN*) exit 1 ;; *) broken "$got" ;; esac
