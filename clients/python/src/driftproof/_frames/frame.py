"""The envelope of every frame."""

import struct
from collections.abc import Callable

import google_crc32c

VERSION = 1
HEADER = struct.Struct("<BBII")  # the version, the type, the body's size and a checksum
HELLO, WELCOME, ERROR, APPENDS, ACKS, REQUEST, REPLY, NOTICES, PROBE, PROBED, CREDIT, HELD = range(1, 13)

# The CRC-32C of a body, begun from the frame's type as if that were the sum so far.
checksum: Callable[[int, bytes], int] = google_crc32c.extend


def frame(kind: int, body: bytes) -> bytes:
    return HEADER.pack(VERSION, kind, len(body), checksum(kind, body)) + body
