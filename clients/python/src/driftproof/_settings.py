"""How to reach a cluster, from arguments and the environment."""

import ipaddress
import os
import re
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from ._errors import InvalidError

_BOOT_CLOCK = getattr(time, "CLOCK_BOOTTIME", None)
_INVISIBLE = re.compile("[\x00-\x1f\x7f-\x9f\ud800-\udfff\ufeff]")
_KEY_WITH_CLUSTER = re.compile(r"dp_[A-Z2-7]{26}_([A-Za-z0-9_-]+)")
_ADDRESS = re.compile(r"(\[[0-9A-Za-z:.%]+\]|[\w.-]+):\d{1,5}")
_SYSTEM_CA_FILES = (
    "/etc/ssl/certs/ca-certificates.crt",
    "/etc/pki/tls/certs/ca-bundle.crt",
    "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
    "/etc/ssl/ca-bundle.pem",
    "/etc/ssl/cert.pem",
)


def boot_clock() -> float:
    """Read a clock that never steps and that counts the time for which the machine was suspended."""
    if _BOOT_CLOCK is not None:
        return time.clock_gettime(_BOOT_CLOCK)
    if hasattr(time, "CLOCK_MONOTONIC"):  # on macOS this one counts sleep, and time.monotonic does not
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    return time.monotonic()


def check_name(name: str, what: str = "name") -> None:
    if found := _INVISIBLE.search(name):
        raise InvalidError(f"the {what} {name!r} holds the invisible character U+{ord(found[0]):04X}")
    if not 1 <= len(name.encode()) <= 255:
        raise InvalidError(f"a {what} has 1 to 255 bytes, and this one has {len(name.encode())}")


def _is_loopback(addr: str) -> bool:
    host = addr.rpartition(":")[0].strip("[]")
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


def _switch(env: Mapping[str, str], name: str) -> bool:
    value = env.get(name, "").lower()
    if value not in ("true", "1", "yes", "false", "0", "no", ""):
        raise InvalidError(f"{name} must be true or false, not {env[name]!r}")
    return value in ("true", "1", "yes")


def _read(path: str | os.PathLike[str], what: str) -> bytes:
    try:
        data = Path(path).read_bytes()
    except OSError as error:
        raise InvalidError(f"cannot read {what}: {error}") from None
    if data.startswith((b"\xff\xfe", b"\xfe\xff")):
        raise InvalidError(f"{what}, {os.fspath(path)!r}, is in UTF-16: save it as UTF-8")
    return data


def _read_if_there(path: str) -> bytes:
    try:
        return Path(path).read_bytes()
    except OSError:
        return b""


def _system_cas() -> bytes | None:
    """Read the system's CAs, and any that gRPC was told to trust. With None, gRPC uses its own list."""
    for path in [named] if (named := os.environ.get("SSL_CERT_FILE")) else _SYSTEM_CA_FILES:
        if pem := _read_if_there(path):
            return pem + b"\n" + _read_if_there(os.environ.get("GRPC_DEFAULT_SSL_ROOTS_FILE_PATH", ""))
    return None


@dataclass(frozen=True)
class Access:
    addrs: list[str]
    key: str = field(repr=False)
    ca_file: str | os.PathLike[str]
    tls: bool
    allow_cleartext_key: bool
    cluster: str
    zone: str

    @classmethod
    def resolve(
        cls,
        env: Mapping[str, str],
        addrs: str | Sequence[str] | None,
        key: str | None,
        ca_file: str | os.PathLike[str] | None,
        tls: bool,
        allow_cleartext_key: bool,
        cluster: str | None,
        zone: str | None,
    ) -> Self:
        addrs = addrs or env.get("DRIFTPROOF_ADDR") or "127.0.0.1:7400"
        if not key and (key_file := env.get("DRIFTPROOF_KEY_FILE")):
            key = _read(key_file, "DRIFTPROOF_KEY_FILE").decode("utf-8-sig", "replace").strip()
            if not key:
                raise InvalidError(f"DRIFTPROOF_KEY_FILE names {key_file!r}, which is empty")
        ca_file = ca_file or env.get("DRIFTPROOF_CA", "")
        key = key or env.get("DRIFTPROOF_KEY", "")
        made_for = _KEY_WITH_CLUSTER.fullmatch(key)
        access = cls(
            list(dict.fromkeys(a.strip() for a in (addrs.split(",") if isinstance(addrs, str) else addrs))),
            key,
            ca_file,
            tls or bool(ca_file) or _switch(env, "DRIFTPROOF_TLS"),
            allow_cleartext_key or _switch(env, "DRIFTPROOF_ALLOW_CLEARTEXT_KEY"),
            cluster or env.get("DRIFTPROOF_EXPECT_CLUSTER") or (made_for[1] if made_for else ""),
            (zone or env.get("DRIFTPROOF_ZONE", "")).strip().lower(),
        )
        if not re.fullmatch("([a-z0-9][a-z0-9._-]{0,62})?", access.zone):
            raise InvalidError(f"{access.zone!r} is not a zone's name, such as eu-west-1a")
        if not re.fullmatch("[!-~]*", access.key + access.cluster):
            raise InvalidError("the key or the cluster id holds a space, or a character that is not printable ASCII")
        for addr in access.addrs:
            if objection := access.objection(addr):
                raise InvalidError(objection)
            if not (access.key or access.tls or access.cluster or _is_loopback(addr)):
                raise InvalidError(
                    f"nothing says which cluster is meant at {addr}, which is beyond loopback: set DRIFTPROOF_CA and a"
                    " key, or for a cluster that runs with --insecure set DRIFTPROOF_EXPECT_CLUSTER to its id"
                )
        access.read_ca()
        return access

    def objection(self, addr: str) -> str | None:
        """Say why the client must not connect to an address."""
        if not _ADDRESS.fullmatch(addr):
            return f"the address {addr!r} is not host:port"
        if self.key and not (self.tls or _is_loopback(addr) or self.allow_cleartext_key):
            return f"the key would go to {addr} without TLS: set DRIFTPROOF_CA, or DRIFTPROOF_ALLOW_CLEARTEXT_KEY=true"
        return None

    def read_ca(self) -> bytes | None:
        if not self.ca_file:
            return _system_cas() if self.tls else None
        if b"-----BEGIN CERTIFICATE-----" not in (pem := _read(self.ca_file, "the CA file")):
            raise InvalidError(f"the CA file {os.fspath(self.ca_file)!r} holds no PEM certificate")
        return pem
