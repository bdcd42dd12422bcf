#!/bin/bash
# Expected to fail.
# A program keeps a quota at shift:{17}, and a value of its own at shift:{17}:end. Take must leave that value alone. CONTROL=1 gives it another name.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/quota.sh"
build take; cluster 3
key="shift:{17}:end${CONTROL:+s}"
[ "$(await 5 1 SET "$key" 18:00)" = +OK ] || broken SET
"$W/take" 127.0.0.1:$((P + 1)) 'shift:{17}' "$(millis 3600)" 30 | grep Applied:true || broken Take
got=$(ask 1 GET "$key"); echo "$key was 18:00, and is '$got', with a TTL of $(ask 1 TTL "$key")"
[ "$got" = 18:00 ] && verdict 0; verdict 10
