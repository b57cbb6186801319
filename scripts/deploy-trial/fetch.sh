#!/usr/bin/env bash
# Usage, as root: fetch.sh DIR
# Downloads what run.sh needs into DIR: a Debian 12 system, and the sources of Kubernetes. It keeps what DIR already has.
set -euo pipefail

kubernetes=35.0 # 1.35 is the first release that tells a pod its machine's zone
packages=(
	systemd-sysv dbus udev linux-image-cloud-amd64 kmod passwd procps ca-certificates
	docker.io buildah apparmor busybox-static
	containerd containernetworking-plugins etcd-server dnsmasq-base iproute2 iptables curl jq openssl
)

go mod download -C "$(dirname "$0")/../.."
mkdir -p "${1:?usage: fetch.sh DIR}/kubernetes"
cd "$1"

# Kubernetes finds its own modules by paths that only its repository has. Each is also published, under a version 0.x.
if [[ ! -e kubernetes/go.sum ]]; then (
	cd kubernetes
	rm -f go.mod
	go mod init trial
	sed -nE "s#^\s*(k8s.io/\S+) => ./staging/.*#replace \1 => \1 v0.$kubernetes#p" \
		"$(go list -m -f '{{.GoMod}}' "k8s.io/kubernetes@v1.$kubernetes")" >>go.mod
	go get -tool k8s.io/kubernetes/cmd/{kube-apiserver,kube-controller-manager,kube-scheduler,kubelet,kubectl}@"v1.$kubernetes"
) fi

if [[ ! -e system.img ]]; then
	rm -rf --one-file-system system
	mmdebstrap --variant=minbase --include="${packages[*]}" bookworm system
	echo guest >system/etc/hostname
	echo '127.0.0.1 localhost guest' >system/etc/hosts
	echo '/dev/vdb /trial ext4 defaults' >system/etc/fstab
	: >system/etc/resolv.conf
	printf '[Service]\nExecStart=/trial/checkout/scripts/deploy-trial/guest/main.sh\n[Install]\nWantedBy=multi-user.target\n' >system/etc/systemd/system/trial.service
	chroot system systemctl -q enable trial
	chroot system systemctl -q disable docker docker.socket containerd etcd
	chroot system systemctl -q mask serial-getty@ttyS0 apt-daily.timer apt-daily-upgrade.timer
	cp system/boot/vmlinuz-* kernel
	cp system/boot/initrd.img-* initrd
	mkfs.ext4 -q -F -d system system.new 12G
	mv system.new system.img
	rm -rf --one-file-system system
fi
