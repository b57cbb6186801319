# shellcheck shell=bash
# Source this file to install SeaweedFS and start it as an S3 server on loopback, with an empty bucket.
# It exports what the tests tagged `integration` need. Call stop_s3 afterward.

s3_prefix=${XDG_CACHE_HOME:-$HOME/.cache}/driftproof-ci/seaweedfs
[ -x "$s3_prefix/bin/weed" ] || micromamba create -y -q -p "$s3_prefix" -c conda-forge seaweedfs >/dev/null

s3_dir=$(mktemp -d)
s3_port=${DRIFTPROOF_TEST_S3_PORT:-18330} # and the seven ports above it
export AWS_ACCESS_KEY_ID=driftproof-test AWS_SECRET_ACCESS_KEY=driftproof-test
export DRIFTPROOF_TEST_ARCHIVE="s3://history/test?endpoint=http://127.0.0.1:$s3_port&region=us-east-1"

"$s3_prefix/bin/weed" -logdir "$s3_dir" server -dir "$s3_dir" -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.telemetry=false \
  -master.volumeSizeLimitMB 256 -volume.max 32 -volume.preStopSeconds 0 \
  -s3 -s3.port "$s3_port" -s3.port.grpc $((s3_port + 1)) -s3.port.iceberg 0 -s3.localSocket "$s3_dir/s3.sock" \
  -master.port $((s3_port + 2)) -master.port.grpc $((s3_port + 3)) \
  -volume.port $((s3_port + 4)) -volume.port.grpc $((s3_port + 5)) \
  -filer.port $((s3_port + 6)) -filer.port.grpc $((s3_port + 7)) -filer.localSocket "$s3_dir/filer.sock" >"$s3_dir/log" 2>&1 &
s3_pid=$!

stop_s3() {
  kill -KILL "$s3_pid" 2>/dev/null || true
  wait "$s3_pid" 2>/dev/null || true
  rm -rf "$s3_dir"
}

# The bucket can be made only once the server is up, and written only once it has a volume.
s3_put() {
  curl -fsS -m 5 -o /dev/null -X PUT --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" --data-binary "$2" "http://127.0.0.1:$s3_port/$1" 2>>"$s3_dir/log"
}
s3_deadline=$((SECONDS + 90))
until s3_put history "" || true; s3_put history/ready ready; do
  if ! kill -0 "$s3_pid" 2>/dev/null || ((SECONDS > s3_deadline)); then
    echo "SeaweedFS did not start:" >&2
    tail -n 20 "$s3_dir/log" >&2
    stop_s3
    return 1
  fi
  sleep 0.5
done
