#!/usr/bin/env bash
# Usage, as root: run.sh DIR [systemd] [docker] [kubernetes]
# Runs this checkout's deployment files in a QEMU guest that has no network card. DIR is the folder that fetch.sh filled.
# The stage `kubernetes` needs the image that `docker` builds.
set -euo pipefail

checkout=$(realpath "$(dirname "$0")/../..")
cd "${1:?usage: run.sh DIR [STAGE...]}"
shift
stages=${*:-systemd docker kubernetes}
[[ -e system.img ]] || { echo "first run: fetch.sh $PWD" >&2 && exit 2; }
trap 'rm -rf trial trial.img' EXIT
rm -rf trial trial.img
export CGO_ENABLED=0 GOFLAGS='-buildvcs=false -modcacherw'

build_kubernetes() {
	local version
	version=$(go list -C kubernetes -m -f '{{.Version}}' k8s.io/kubernetes)
	go build -C kubernetes -ldflags "-s -w -X k8s.io/component-base/version.gitVersion=$version" -o new/ tool
	mv kubernetes/new kubernetes/bin
}

# The guest has no registry, so this folder stands in for the image `golang`. Building the program here also
# fills its caches, so that the emulated guest has little more to do than to link.
make_golang_image() {
	local root=$PWD/trial/golang modules
	modules=$(go env GOMODCACHE)
	mkdir -p "$root/usr/local/go"
	tar -c -h -C "$(go env -C "$checkout" GOROOT)" --exclude={testdata,'*_test.go',./test,./api,./src/cmd} . | tar -x -C "$root/usr/local/go"
	GOPROXY=file://$modules/cache/download GOMODCACHE=$root/go/pkg/mod GOCACHE=$root/cache PATH=$root/usr/local/go/bin:$PATH \
		sh -c 'cd "$1" && go mod download && go build -trimpath -o "$2" ./cmd/driftproof' - trial/checkout "$PWD/trial/bin/"
}

[[ -e kubernetes/bin ]] || build_kubernetes
mkdir -p trial/{bin,checkout}
cp -l kubernetes/bin/* trial/bin
git -C "$checkout" ls-files -z --cached --others --exclude-standard | tar -c -C "$checkout" --null --ignore-failed-read -T - | tar -x -C trial/checkout
make_golang_image
tr ' ' '\n' <<<"$stages" >trial/stages
mkfs.ext4 -q -F -d trial trial.img 4G >/dev/null

# A newer CPU has AVX2 and fast copies of bytes, which are slow to emulate. So is every clock but the TSC.
timeout --foreground 3600 qemu-system-x86_64 -accel tcg,thread=multi -cpu Westmere,+rdtscp -smp 4 -m 8G \
	-nic none -display none -monitor none -serial stdio -kernel kernel -initrd initrd \
	-append 'root=/dev/vda rw console=ttyS0 quiet mitigations=off tsc=reliable' \
	-drive file=system.img,format=raw,if=virtio,snapshot=on -drive file=trial.img,format=raw,if=virtio,cache=unsafe </dev/null | tee console.log
grep -q '^=== .* all stages passed' console.log
