"""SeaweedFS on loopback, which `. .ci/s3.sh` installs."""

import os
import re
import subprocess
from urllib.parse import quote_plus

from cluster import ENV, WORK, need, spawn


def s3(method, path, body=b""):
    command = ["curl", "-s", "-m", "20", "-w", "%{http_code}", "-X", method, "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "test:test"]
    command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "http://127.0.0.1:9000/" + path]
    if method == "PUT":
        command += ["-H", "Content-Type: application/xml", "--data-binary", "@-"]
    out = subprocess.run(command, input=body, env=ENV, stdout=subprocess.PIPE).stdout
    return int(out[-3:]), out[:-3]


def start_weed():
    weed, d = os.environ["TOOLS"] + "/seaweedfs/bin/weed", WORK + "/weed"
    os.mkdir(d)
    flags = """-logdir /tmp server -dir /tmp -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB 64
        -volume.max 64 -s3 -s3.port 9000 -s3.port.iceberg 0"""
    script = 'mount --bind "$0" /tmp && TMPDIR=/tmp exec "$@"'  # it puts sockets in /tmp
    spawn(
        "unshare",
        "--mount",
        "sh",
        "-c",
        script,
        d,
        weed,
        *flags.split(),
        stdout=subprocess.DEVNULL,
        stderr=open(WORK + "/weed.log", "ab"),
        cwd="/",
    )


def bucket(name, versioned):
    """Makes a bucket, and returns an archive's address in it."""
    need(lambda: (s3("PUT", name), s3("PUT", name + "/ready", b"ready"))[1][0] == 200, 40, "SeaweedFS")
    if versioned:
        body = (
            b'<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Status>Enabled</Status></VersioningConfiguration>'
        )
        assert s3("PUT", name + "?versioning=", body)[0] == 200
    return f"s3://{name}/a?endpoint=http://127.0.0.1:9000&region=us-east-1"


def keys(name, prefix):
    return re.findall(r"<Key>(.*?)</Key>", s3("GET", f"{name}?delimiter=%2F&list-type=2&prefix={quote_plus(prefix)}")[1].decode())


def versions(name, prefix, kind="Version"):
    """Returns the key and the id of each version, or of each DeleteMarker."""
    rows = re.findall(f"<{kind}>(.*?)</{kind}>", s3("GET", f"{name}?prefix={quote_plus(prefix)}&versions=")[1].decode(), re.DOTALL)
    return [(re.search("<Key>(.*?)<", r)[1], re.search("<VersionId>(.*?)<", r)[1]) for r in rows]
