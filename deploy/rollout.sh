#!/usr/bin/env bash
# Replaces the nodes' pods that are older than their template, one at a time, and each only while all the
# others are ready. Run it after `helm upgrade` or `kubectl rollout restart`. Stop it and run it again at any time.
# Its arguments go to kubectl, as in: deploy/rollout.sh --namespace NAME
set -euo pipefail
flags=("$@") said=
kube() { kubectl ${flags[@]+"${flags[@]}"} "$@"; }
pause() {
	[ "$1" = "$said" ] || echo "$1"
	said=$1
	sleep 1
}

# evict NAME UID asks Kubernetes, which also heeds the disruption budget. So no drain can take another pod meanwhile.
evict() {
	printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}, "deleteOptions": {"preconditions": {"uid": "%s"}}}' "$1" "$2" |
		kube create --raw "/api/v1/namespaces/$namespace/pods/$1/eviction" --filename - 2>&1
}

while :; do
	set=$(kube get statefulset regrid --output jsonpath='{.metadata.namespace},{.spec.replicas},{.metadata.generation},{.status.observedGeneration},{.status.updateRevision}')
	IFS=, read -r namespace replicas generation observed revision <<<"$set"
	if [ "$observed" != "$generation" ]; then
		pause "waiting for Kubernetes to see the new template"
		continue
	fi
	pods=$(kube get pods --selector app.kubernetes.io/name=regrid --output jsonpath='{range .items[*]}{.metadata.name},{.metadata.uid},{.metadata.labels.controller-revision-hash},{.status.conditions[?(@.type=="Ready")].status},{.metadata.deletionTimestamp}{"\n"}{end}')

	# An old pod that is not ready goes first, since the new template may be its cure.
	next='' next_uid='' unready=''
	for ((i = 0; i < replicas; i++)); do
		IFS=, read -r _ uid hash ready ending <<<"$(grep "^regrid-$i," <<<"$pods")"
		if [ "$ready" != True ] || [ -n "$ending" ]; then unready+=" regrid-$i"; fi
		if [ -n "$uid" ] && [ "$hash" != "$revision" ] && [ -z "$ending" ] && [ "$unready" != " ${next:-none}" ]; then
			next=regrid-$i next_uid=$uid
		fi
	done

	if [ -z "$next$unready" ]; then
		echo "all $replicas pods are ready, and have the latest template"
		exit
	elif [ -n "$unready" ] && [ "$unready" != " $next" ]; then
		pause "waiting until ready:$unready"
	elif answer=$(evict "$next" "$next_uid"); then
		pause "replacing $next"
	elif [[ $answer = *"disruption budget"* || $answer = *Conflict* || $answer = *NotFound* ]]; then
		pause "waiting for $next: $answer"
	else
		echo "$answer" >&2
		exit 1
	fi
done
