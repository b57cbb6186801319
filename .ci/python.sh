# shellcheck shell=bash
# Source this file from the repository's root. It installs Python with grpcio and puts it first on
# PATH, generates the example's stubs, and lints the example.

python_prefix=${XDG_CACHE_HOME:-$HOME/.cache}/driftproof-ci/python
[ -x "$python_prefix/bin/ruff" ] || micromamba create -y -q -p "$python_prefix" -c conda-forge \
  python=3.12 grpcio grpcio-tools protobuf mypy ruff types-protobuf >/dev/null

# Only python3 goes on PATH: the rest of the folder would shadow the system's tools.
mkdir -p "$python_prefix/path"
ln -sf ../bin/python3 "$python_prefix/path/python3"
export PATH=$python_prefix/path:$PATH

(
  cd examples/python &&
    python3 -m grpc_tools.protoc -I ../../proto --python_out=. --pyi_out=. --grpc_python_out=. driftproof/v1/driftproof.proto &&
    "$python_prefix/bin/ruff" check -q . &&
    "$python_prefix/bin/ruff" format -q --check . &&
    "$python_prefix/bin/mypy"
)
