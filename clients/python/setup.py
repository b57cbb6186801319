"""Generates the messages from the repository's .proto, so that a wheel never has stale ones."""

import re
from pathlib import Path

from grpc_tools import protoc
from setuptools import setup

PROTOC = ["protoc", "-I../../proto", "--python_out=src", "--pyi_out=src", "driftproof/v1/driftproof.proto"]

# Only a source package has PKG-INFO here. It has the messages already, and no .proto.
if not Path("PKG-INFO").exists() and protoc.main(PROTOC):
    raise SystemExit("protoc failed: build this package inside a checkout of Driftproof")
Path("src/driftproof/v1/__init__.py").touch()

# Generated code needs a runtime that is no older than its generator.
generator = re.findall(r"Protobuf Python Version: (\S+)", Path("src/driftproof/v1/driftproof_pb2.py").read_text())[0]
setup(
    install_requires=["cryptography>=42", "google-crc32c>=1.5", "grpcio>=1.62", f"protobuf>={generator}", "xxhash>=3"]
)
