#!/bin/bash
# Expected to fail.
# "Spellings of one command count as the same." A ZADD is repeated under its id with its options in another order, and another with its score in another
# notation. Both must get their first reply. CONTROL=1 changes only the case.
. "$(dirname "$0")/../lib.sh"
cluster 1
for again in 'CH NX 1' 'NX CH 1.0'; do
	((${CONTROL:-0})) && again='nx ch 1'
	id=lane@${EPOCHREALTIME/./}
	[ "$(await 5 1 ONCE $id ZADD k NX CH 1 $id)" = :1 ] || broken ZADD
	reply=$(await 1 1 ONCE $id ZADD k $again $id); echo "$again: $reply"
	[[ $reply = *IDREUSED* ]] && WRONG=1
done
exit $WRONG
