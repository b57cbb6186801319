# From the repository's root: docker build -f deploy/Dockerfile -t driftproof .
# This cannot ask for $BUILDPLATFORM, which Debian 12's Docker and buildah do not set.
FROM docker.io/library/golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=""
RUN CGO_ENABLED=0 go build -trimpath -pgo cmd/driftproof/release.pgo -o /driftproof \
    -ldflags "-s -w -X github.com/driftproof/driftproof/internal/version.release=$VERSION" ./cmd/driftproof

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /driftproof /usr/local/bin/driftproof
# The witness lives in /dev/shm, which Docker empties when a container restarts. To keep it, mount
# a folder of the host's tmpfs there: -v /run/driftproof:/dev/shm
ENV DRIFTPROOF_CONFIG=/etc/driftproof/driftproof.toml
EXPOSE 7400 7400/udp 7450
ENTRYPOINT ["/usr/local/bin/driftproof"]
CMD ["server"]
