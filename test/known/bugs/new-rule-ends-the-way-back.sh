#!/bin/bash
# Expected to fail.
# A node of release 7 is upgraded, and users.acl gets a rule that is new since. The upgrade is not finished.
# Either the rule is refused, or the node can go back. CONTROL=1 adds no rule.
. "$(dirname "$0")/../lib.sh"
"$KNOWN/../../scripts/build-previous-release.sh" "$W/old" 7 || { (($? == 3)) && exit 3; broken "the build of release 7"; }
user='user app on >app-secret ~app:* +get +set'; rule='+client|ticket'; [ -z "${CONTROL:-}" ] || rule=
BIN=$W/old secure_cluster 1 <<<"$user"
stop n1; start n1 1; healthy $ALL --creds "$W/creds" || broken "$(tail -1 "$W/status")"
echo "$user $rule" >"$W/creds/users.acl"; stop n1; launch n1 1
listening 1 || { refused n1 users.acl; exit 0; }
stop n1; BIN=$W/old launch n1 1
until refused n1 users.acl; do (: <>/dev/tcp/127.0.0.1/$((P + 1))) 2>/dev/null && exit 0; sleep 0.1; done
exit 1
