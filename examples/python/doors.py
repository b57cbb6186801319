"""Calls Driftproof over gRPC, and moves to the next door when one does not answer."""

import asyncio
import ipaddress
import logging
import os
from pathlib import Path

import grpc
from google.protobuf.message import Message

from driftproof.v1 import driftproof_pb2 as pb

SILENCE = 2.0  # seconds without an answer, after which another door is tried
MALFORMED = {grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.RESOURCE_EXHAUSTED}


class RefusedError(Exception):
    """The service said no. `code` is its reason, such as "FENCED"."""

    def __init__(self, code: str, message: str | None) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


def is_loopback(addr: str) -> bool:
    host = addr.rpartition(":")[0].strip("[]")
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


def reason(error: grpc.aio.AioRpcError) -> str | None:
    """Why the service refused a call, or None if it is worth sending again."""
    code = error.trailing_metadata().get("driftproof-code")
    # With no code the service has not spoken, and a door that dies can cause any status.
    if code not in (None, "UNAVAILABLE") or error.code() in MALFORMED:
        return str(code or "INVALID")
    return None


class Doors:
    """The doors in $DRIFTPROOF_ADDR. README.md lists the other variables."""

    def __init__(self) -> None:
        addrs = self._addrs = os.environ.get("DRIFTPROOF_ADDR", "127.0.0.1:7400").split(",")
        key_file = os.environ.get("DRIFTPROOF_KEY_FILE")
        key = Path(key_file).read_text("utf-8-sig").strip() if key_file else os.environ.get("DRIFTPROOF_KEY")
        # By default gRPC waits up to two minutes before it tries a lost door again.
        options = [("grpc.max_reconnect_backoff_ms", 1000)]
        if ca := os.environ.get("DRIFTPROOF_CA"):
            trust = grpc.ssl_channel_credentials(Path(ca).read_bytes())
            self._channels = [grpc.aio.secure_channel(a, trust, options) for a in addrs]
        else:
            allowed = os.environ.get("DRIFTPROOF_ALLOW_CLEARTEXT_KEY", "").lower() in ("true", "1", "yes")
            if key and not allowed and not all(map(is_loopback, addrs)):
                raise ValueError(
                    "the key would leave this machine without TLS: "
                    "set DRIFTPROOF_CA, or DRIFTPROOF_ALLOW_CLEARTEXT_KEY=true"
                )
            options.append(("grpc.enable_http_proxy", 0 if key and not allowed else 1))
            self._channels = [grpc.aio.insecure_channel(a, options) for a in addrs]
        self._verified = bool(ca)
        self._key = (("authorization", f"Bearer {key}"),) if key else ()
        self._cluster = os.environ.get("DRIFTPROOF_EXPECT_CLUSTER")
        self._current = 0

    async def _identify(self) -> str:
        """Find the cluster that the addresses mean. Another may have taken one of them."""
        asks = [c.unary_unary("/driftproof.v1.Driftproof/Status") for c in self._channels]
        replies = await asyncio.gather(
            *(ask(b"", timeout=SILENCE, metadata=self._key) for ask in asks), return_exceptions=True
        )
        owned: dict[str, set[str]] = {}
        refusal, from_server = None, False
        for addr, reply in zip(self._addrs, replies, strict=True):
            if isinstance(reply, bytes):
                status = pb.ClusterStatus.FromString(reply)
                servers = {m.member.door_addr for m in status.members}
                owned.setdefault(status.cluster, set()).update({addr, *servers, *status.gateways} & {*self._addrs})
                from_server |= addr in servers
            elif isinstance(reply, grpc.aio.AioRpcError) and (code := reason(reply)):
                refusal = RefusedError(code, reply.details())
        for cluster, addrs in owned.items():
            lead = 2 * len(addrs) - len({*self._addrs})
            # A server that knows few of the addresses is probably a stranger, unless TLS vouches for it.
            undisputed = len(owned) == 1 and not refusal and (lead == 0 or self._verified or not from_server)
            if lead > 0 or undisputed:
                return cluster
        if owned:
            raise RefusedError("WRONG_CLUSTER", f"set DRIFTPROOF_EXPECT_CLUSTER, as the addresses lead to {owned}")
        if refusal:
            raise refusal
        logging.warning("no door answers yet: %s", replies[0])
        await asyncio.sleep(1)
        return ""

    async def call[R: Message](self, name: str, request: Message, reply: type[R], wait: float = 0) -> R:
        """Send a request, unchanged, until it is answered. Every call is safe to repeat."""
        while not self._cluster:
            found = await self._identify()
            self._cluster = self._cluster or found
        metadata = (*self._key, ("driftproof-cluster", self._cluster))
        data, failures, strangers = request.SerializeToString(), 0, set()
        while True:
            door = self._current
            send = self._channels[door].unary_unary(f"/driftproof.v1.Driftproof/{name}")
            try:
                return reply.FromString(await send(data, timeout=wait + SILENCE, metadata=metadata))
            except grpc.aio.AioRpcError as error:
                code = reason(error)
                if code == "WRONG_CLUSTER":
                    strangers.add(door)
                if code and (code != "WRONG_CLUSTER" or len(strangers) == len(self._channels)):
                    raise RefusedError(code, error.details()) from None
                if (failures := failures + 1) == len(self._channels):
                    logging.warning("%s has no answer yet: %s", name, error.details())
            if door == self._current:
                self._current = (door + 1) % len(self._channels)
            await asyncio.sleep(0.05)
