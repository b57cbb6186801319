# shellcheck shell=bash
# Follows deploy/README.md with five servers, a storage set and three gateways.

explain() {
	tail -n 8 /root/k8s/*.log /var/log/containers/*.log | cut -c 1-300
	kubectl get events | tail -n 20
	kubectl get pods
}

# in_zone NAME COUNT checks how many nodes the status shows in a zone.
in_zone() { same "$(driftproof status --json | jq --arg zone "$1" '[.. | objects | select(.zone == $zone).id] | unique | length')" "$2"; }

say "$(kubelet --version)"
# shellcheck source=/dev/null
. scripts/deploy-trial/guest/control-plane.sh
kubectl label node guest topology.kubernetes.io/zone=east
# These are the only edits. Without them, the files need five large machines.
sed -i -e 's/cpu: "2", memory: 4Gi/cpu: 100m, memory: 10Mi/' -e 's#topologyKey: kubernetes.io/hostname#topologyKey: none#' \
	-e 's/^\( *\)image: driftproof$/&\n\1imagePullPolicy: Never/' deploy/kubernetes/*.yaml

say the steps of the manual
driftproof init /root/kubernetes --server "$(seq -s, -f 'driftproof-%g.driftproof.default.svc' 5)" >/dev/null
for id in 1 2 3 4 5; do
	kubectl create secret generic driftproof-$id --from-file /root/kubernetes/server-$id
	sed "s/@ID@/$id/" deploy/kubernetes/found.yaml | kubectl create -f -
done
kubectl wait pod -l app=driftproof-found --for condition=Initialized --timeout 5m
kubectl delete pod -l app=driftproof-found
kubectl apply -f deploy/kubernetes/statefulset.yaml
kubectl wait statefulset driftproof --for 'jsonpath={.status.readyReplicas}=5' --timeout 5m
use_cluster /root/kubernetes
in_zone east 5

say roll.sh, after the machine has got another zone
kubectl label node guest --overwrite topology.kubernetes.io/zone=west
kubectl rollout restart statefulset driftproof
timeout 900 deploy/kubernetes/roll.sh
kept_all
in_zone west 5

say a storage set
add=$(driftproof enroll /root/kubernetes --storage "$(seq -s, -f 'driftproof-set1-%g.driftproof-set1.default.svc' 6 8)" | grep -o 'driftproof set add.*')
for id in 6 7 8; do kubectl create secret generic driftproof-$id --from-file /root/kubernetes/storage-$id; done
kubectl apply -f deploy/kubernetes/storage-set.yaml
eventually sh -c "$add --any-zone"
driftproof set drain 0
kept_all
in_zone west 8

say roll.sh for the set
kubectl rollout restart statefulset driftproof-set1
STATEFULSET=driftproof-set1 timeout 900 deploy/kubernetes/roll.sh
kept_all

say gateways
for n in 1 2 3; do
	driftproof enroll /root/kubernetes --gateway driftproof-gateway-$n.driftproof-gateway.default.svc >/dev/null
	kubectl create secret generic driftproof-gateway-$n --from-file /root/kubernetes/gateway-$n
done
kubectl apply -f deploy/kubernetes/gateways.yaml
kubectl wait statefulset driftproof-gateway --for 'jsonpath={.status.readyReplicas}=3' --timeout 5m
same "$(driftproof status --json | jq '.gateways | length')" 3
{ for _ in {1..20}; do echo scan && sleep 0.5; done; } | driftproof append scans >/dev/null
datagrams=$(for n in 1 2 3; do
	curl -fsS --cacert "$DRIFTPROOF_CA" -H "Authorization: Bearer $(<"$DRIFTPROOF_KEY_FILE")" "https://driftproof-gateway-$n.driftproof-gateway.default.svc:7400/metrics"
done | awk '/^driftproof_door_path_datagrams_total/ { sum += $2 } END { print sum + 0 }')
say "the gateways got $datagrams datagrams"
((datagrams > 0))

say roll.sh for the gateways, while a lease is held
driftproof run held -- sh -c 'touch /root/held; while [ -e /root/held ]; do sleep 1; done' &
holder=$!
eventually test -e /root/held
kubectl rollout restart statefulset driftproof-gateway
STATEFULSET=driftproof-gateway timeout 900 deploy/kubernetes/roll.sh
rm /root/held
wait $holder
kept_all
driftproof status
