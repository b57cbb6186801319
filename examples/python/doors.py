"""Calls Driftproof over gRPC, and moves to the next door when one does not answer."""

import asyncio
import logging
import os
from pathlib import Path

import grpc
from google.protobuf.message import Message

SILENCE = 2.0  # seconds without an answer, after which another door is tried
MALFORMED = {grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.RESOURCE_EXHAUSTED}


class RefusedError(Exception):
    """The service said no. `code` is its reason, such as "FENCED"."""

    def __init__(self, code: str, message: str | None) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


class Doors:
    """The doors in $DRIFTPROOF_ADDR, with $DRIFTPROOF_CA and $DRIFTPROOF_KEY if they are set."""

    def __init__(self) -> None:
        addrs = os.environ.get("DRIFTPROOF_ADDR", "127.0.0.1:7400").split(",")
        # By default gRPC waits up to two minutes before it tries a lost door again.
        options = [("grpc.max_reconnect_backoff_ms", 1000)]
        if ca := os.environ.get("DRIFTPROOF_CA"):
            trust = grpc.ssl_channel_credentials(Path(ca).read_bytes())
            self._channels = [grpc.aio.secure_channel(a, trust, options) for a in addrs]
        else:
            self._channels = [grpc.aio.insecure_channel(a, options) for a in addrs]
        key = os.environ.get("DRIFTPROOF_KEY")
        self._metadata = (("authorization", f"Bearer {key}"),) if key else ()
        self._current = 0

    async def call[R: Message](self, name: str, request: Message, reply: type[R], wait: float = 0) -> R:
        """Send a request, unchanged, until it is answered. Every call is safe to repeat."""
        data, failures = request.SerializeToString(), 0
        while True:
            door = self._current
            send = self._channels[door].unary_unary(f"/driftproof.v1.Driftproof/{name}")
            try:
                return reply.FromString(await send(data, timeout=wait + SILENCE, metadata=self._metadata))
            except grpc.aio.AioRpcError as error:
                code = error.trailing_metadata().get("driftproof-code")
                # With no code the service has not spoken, and a door that dies can cause any status.
                if code not in (None, "UNAVAILABLE") or error.code() in MALFORMED:
                    raise RefusedError(str(code or "INVALID"), error.details()) from None
                if (failures := failures + 1) == len(self._channels):
                    logging.warning("%s has no answer yet: %s", name, error.details())
            if door == self._current:
                self._current = (door + 1) % len(self._channels)
            await asyncio.sleep(0.05)
