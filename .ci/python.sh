# shellcheck shell=bash
# Source this file from the repository's root. It installs Python with grpcio, builds the client's source package and a
# wheel from it, installs that outside the checkout, puts its python3 first on PATH, and lints the Python code.

python_prefix=${XDG_CACHE_HOME:-$HOME/.cache}/driftproof-ci/python
"$python_prefix/bin/python3" -c 'import cryptography, google_crc32c, xxhash' 2>/dev/null || micromamba create -y -q -p "$python_prefix" -c conda-forge \
  python=3.12 cryptography google-crc32c grpcio grpcio-tools protobuf python-xxhash mypy ruff types-protobuf pip setuptools >/dev/null

# Each checkout has an environment of its own, which sees the packages above.
python_env=$python_prefix-env/$(pwd | cksum | cut -d ' ' -f 1)
export PATH=$python_env/bin:$PATH

(
  rm -rf "$python_env" clients/python/build &&
    "$python_prefix/bin/python3" -m venv --system-site-packages --without-pip "$python_env" &&
    cd clients/python &&
    python3 -c 'import sys; from setuptools import build_meta; build_meta.build_sdist(sys.argv[1])' "$python_env" >/dev/null &&
    python3 -m pip wheel -q --no-index --no-deps --no-build-isolation --no-cache-dir --wheel-dir "$python_env" "$python_env"/driftproof-*.tar.gz &&
    grep -q LICENSE "$python_env"/driftproof-*.whl &&
    python3 -m pip install -q --no-index "$python_env"/driftproof-*.whl &&
    "$python_prefix/bin/ruff" check -q --config pyproject.toml . ../../examples/python &&
    "$python_prefix/bin/ruff" format -q --check --config pyproject.toml . ../../examples/python &&
    "$python_prefix/bin/mypy"
)
