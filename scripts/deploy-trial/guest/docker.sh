# shellcheck shell=bash
# Builds the image with both of Docker's builders and with buildah, and follows deploy/README.md with one server.

# stand_in NAME FOLDER [INSTRUCTION...] makes an image that the guest cannot pull.
stand_in() {
	local instructions=("${@:3}")
	tar -c -C "$2" . | docker import "${instructions[@]/#/--change=}" - "$1"
}

systemctl start docker
say "Docker $(docker version -f '{{.Server.Version}}') and $(buildah --version): the base images"
golang=docker.io/library/golang:1.26 distroless=gcr.io/distroless/static-debian12:nonroot
install -D /bin/busybox /trial/shell/bin/sh
install -d -m 1777 /trial/{shell,distroless}/tmp
stand_in $golang /trial/shell 'ENV PATH=/usr/local/go/bin:/bin GOPATH=/go GOPROXY=off GOCACHE=/cache'
stand_in $distroless /trial/distroless 'USER 65532'
for image in $golang $distroless; do buildah pull -q "docker-daemon:$image"; done
# Emulation takes nine minutes to hash Go and its caches. So they are added to Docker's layer afterward, and buildah mounts them.
cp -a /trial/golang/. "$(docker image inspect -f '{{.GraphDriver.Data.UpperDir}}' $golang)"
go_mounts=(-v /trial/golang/usr:/usr -v /trial/golang/go:/go -v /trial/golang/cache:/cache)

say three builds, in a checkout that has keys in it
for folder in keys cmd/driftproof/keys; do driftproof init $folder --server db1 >/dev/null; done
mkdir /root/context
printf 'FROM scratch\nCOPY . /src\n' >/root/context/Dockerfile
for kit in 0 1; do
	DOCKER_BUILDKIT=$kit docker build -q -f /root/context/Dockerfile -t context .
	same "$(docker export "$(docker create context none)" | tar -t | sed -nE '/\.(key|env)$/p')" ''
done
buildah bud -q -f /root/context/Dockerfile -t context .
same "$(find "$(buildah mount "$(buildah from context)")" -name '*.key' -o -name '*.env')" ''

builds=()
docker build -q -f deploy/Dockerfile -t driftproof . &
builds+=($!)
DOCKER_BUILDKIT=1 docker build -q -f deploy/Dockerfile -t by-buildkit . &
builds+=($!)
buildah bud -q "${go_mounts[@]}" -f deploy/Dockerfile -t by-buildah .
for build in "${builds[@]}"; do wait "$build"; done
docker run --rm by-buildkit --version
buildah run "$(buildah from by-buildah)" /usr/local/bin/driftproof --version

say the steps of the manual
driftproof init /root/docker --server 127.0.0.1:7400 >/dev/null
cp -r /root/docker/server-1 /etc/driftproof
install -d -o 65532 -m 700 /var/lib/driftproof /var/lib/driftproof-record /run/driftproof && chown -R 65532 /etc/driftproof
mounts=(-v /etc/driftproof:/etc/driftproof:ro -v /var/lib/driftproof:/var/lib/driftproof)
mounts+=(-v /var/lib/driftproof-record:/record -e DRIFTPROOF_RECORD_DIR=/record)
docker run --rm "${mounts[@]}" -v /run/driftproof:/dev/shm driftproof found
container=$(docker run -d --restart unless-stopped --network host "${mounts[@]}" -v /run/driftproof:/dev/shm driftproof)
explain() { docker logs --tail 40 "$container"; }
use_cluster /root/docker

say a restart of the container
docker restart "$container"
kept_all
[[ $(find /run/driftproof -type f) && $(find /var/lib/driftproof-record -type f) ]]
docker rm -f "$container"

install -D /bin/busybox /trial/pause/sh
ln /trial/pause/sh /trial/pause/sleep
stand_in registry.k8s.io/pause:3.10 /trial/pause 'USER 65535' 'ENTRYPOINT ["/sh", "-c", "trap exit TERM; /sleep 9999 & wait"]'
docker save -o /root/images.tar driftproof registry.k8s.io/pause:3.10
systemctl stop docker docker.socket
