#!/usr/bin/env bash
# Restarts the servers whose pods differ from the StatefulSet's template. It evicts them, so the
# PodDisruptionBudget decides: no working server stops while another is down or catching up.
# It can be interrupted and run again. Its arguments go to kubectl, as in: roll.sh --namespace prod
# For the nodes of a storage set, name their StatefulSet: STATEFULSET=driftproof-set1 roll.sh
set -euo pipefail

name=${STATEFULSET:-driftproof}
flags=("$@")
k() { kubectl ${flags[@]+"${flags[@]}"} "$@"; }

# Without the budget, every eviction would be granted at once.
k get poddisruptionbudget "$name" >/dev/null
echo "restarting one node at a time, each once all the others are ready"
while :; do
	set=$(k get statefulset "$name" -o jsonpath='{.metadata.namespace} {.metadata.generation} {.spec.replicas} {.status.updateRevision}')
	read -r namespace generation replicas revision <<<"$set"
	status=$(k get statefulset "$name" -o jsonpath='{.status.observedGeneration} {.status.updateRevision} {.status.readyReplicas} {.status.updatedReplicas}')
	if [[ $status == "$generation $revision $replicas $replicas" ]]; then
		echo "all $replicas nodes are up to date and ready"
		exit
	elif [[ $status == "$generation $revision "* ]]; then
		pods=$(k get pods -l "app=$name,controller-revision-hash!=$revision" \
			-o jsonpath='{range .items[*]}{.metadata.name} {.metadata.uid} {.metadata.deletionTimestamp}{"\n"}{end}')
		while read -r pod uid stopping; do
			[[ -n $pod && -z $stopping ]] || continue
			eviction='{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "'$pod'"}, "deleteOptions": {"preconditions": {"uid": "'$uid'"}}}'
			if answer=$(k create --raw "/api/v1/namespaces/$namespace/pods/$pod/eviction" -f - <<<"$eviction" 2>&1); then
				echo "restarting $pod"
			elif [[ $answer != *TooManyRequests* && $answer != *NotFound* && $answer != *Conflict* ]]; then
				echo "$answer" >&2
				exit 1
			fi
		done <<<"$pods"
	fi
	sleep 1
done
