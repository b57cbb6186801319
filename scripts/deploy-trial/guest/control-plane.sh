# shellcheck shell=bash
# Starts a Kubernetes of one machine, with 13 local volumes, and points kubectl at it. Its addresses are on bridges inside the guest.

machine=192.0.2.1
mkdir -p /root/k8s/hosts /etc/cni/net.d
pushd /root/k8s >/dev/null || exit
iptables -P FORWARD ACCEPT
ip link add machine type bridge
ip address add $machine/24 dev machine
ip link set machine up

cat >/etc/cni/net.d/10-pods.conflist <<END
{"cniVersion": "0.4.0", "name": "pods", "plugins": [{"type": "bridge", "bridge": "pods", "isGateway": true,
  "ipam": {"type": "host-local", "subnet": "198.51.100.0/24", "routes": [{"dst": "0.0.0.0/0"}]}}]}
END
cat >/etc/containerd/config.toml <<END
version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "registry.k8s.io/pause:3.10"
cni = { bin_dir = "/usr/lib/cni" }
END
systemctl restart containerd
ctr -n k8s.io images import /root/images.tar

token=$(openssl rand -hex 16)
echo "$token,admin,1,system:masters" >tokens
openssl ecparam -genkey -name prime256v1 -noout -out accounts.key
export KUBECONFIG=$PWD/config
cat >config <<END
apiVersion: v1
kind: Config
current-context: trial
contexts: [{name: trial, context: {cluster: trial, user: admin}}]
users: [{name: admin, user: {token: "$token"}}]
clusters: [{name: trial, cluster: {server: "https://$machine:6443", certificate-authority: certs/apiserver.crt}}]
END
cat >kubelet.yaml <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
clusterDNS: [$machine]
clusterDomain: cluster.local
resolvConf: ""
END
api() { curl -fsSN --cacert /root/k8s/certs/apiserver.crt -H "Authorization: Bearer $token" "https://$machine:6443/$1"; }

etcd --data-dir /dev/shm/etcd >etcd.log 2>&1 &
# Debian's etcd is too old for the estimate of costs, which would keep trying.
kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certs --advertise-address $machine --token-auth-file tokens \
	--service-account-key-file accounts.key --service-account-signing-key-file accounts.key --service-account-issuer https://localhost \
	--service-cluster-ip-range 203.0.113.0/24 --feature-gates SizeBasedListCostEstimate=false >api.log 2>&1 &
eventually api readyz
kube-controller-manager --kubeconfig config --leader-elect=false --secure-port 0 --node-monitor-grace-period 5m \
	--controllers '*,-garbagecollector,-resourcequota' >controllers.log 2>&1 &
kube-scheduler --kubeconfig config --leader-elect=false --secure-port 0 >scheduler.log 2>&1 &
kubelet --kubeconfig config --config kubelet.yaml --node-ip $machine >kubelet.log 2>&1 &

# This stands in for the cluster's DNS, and answers from the endpoints of the headless Services.
dnsmasq --conf-file=/dev/null --no-resolv --no-hosts --hostsdir="$PWD/hosts" --listen-address=$machine --bind-interfaces --local=/#/ --user=root
echo "nameserver $machine" >/etc/resolv.conf
while sleep 1; do api 'api/v1/namespaces/default/endpoints?watch=1&resourceVersion=0' || true; done |
	jq --unbuffered -r '.object | (.metadata.name // empty) as $service |
		[$service, (.subsets[]?.addresses[]? | select(.hostname) | .ip, "\(.hostname).\($service)")] | join(" ")' |
	while read -r -a words; do
		for ((i = 1; i < ${#words[@]}; i += 2)); do echo "${words[i]}" "${words[i + 1]}".default.svc{.cluster.local,}; done >names
		mv names "hosts/${words[0]}"
		kill -HUP "$(</run/dnsmasq.pid)"
	done &

for n in {1..13}; do
	mkdir -p "/volumes/$n"
	cat <<END
---
apiVersion: v1
kind: PersistentVolume
metadata: {name: volume-$n}
spec:
  capacity: {storage: 100Gi}
  accessModes: [ReadWriteOnce]
  local: {path: /volumes/$n}
  nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: Exists}]}]}}
END
done | kubectl create -f - >/dev/null
eventually api api/v1/namespaces/default/serviceaccounts/default
eventually kubectl wait node guest --for condition=Ready
popd >/dev/null || exit
