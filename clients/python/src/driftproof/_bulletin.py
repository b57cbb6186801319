"""What a door tells a client that has yet to send its key. docs/reference/http-api.md has the format."""

import asyncio
import base64
import contextlib
import datetime
import re
import secrets
from collections import defaultdict

from cryptography import exceptions, x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, padding, rsa

from ._revoked import context_trusting, holder_of

_LONGEST_ANSWER = 256 << 10
_UNFIT = (ValueError, TypeError, exceptions.InvalidSignature, exceptions.UnsupportedAlgorithm, x509.ExtensionNotFound)


class Bulletin:
    def __init__(self, signer: str, text: str) -> None:
        self.signer = signer  # the holder of the door's certificate, or "" for a proxy that ends TLS
        self.cluster = signer.partition("/")[2]
        self.said: defaultdict[str, list[str]] = defaultdict(list)
        for word, value in re.findall(r"(?m)^(?:(\S+) )?(.+)$", text):
            self.said[word or "revoked"].append(value)
        self.current = bool(self.said["current"])  # the door hears a leader, and so knows of the latest revocations
        self.crowd = sum(int(ms) for ms in self.said["crowd"] if ms.isdecimal()) / 1000


async def _exchange(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, request: str) -> bytes:
    try:
        writer.write(request.encode())
        answer = b""
        while more := await reader.read(_LONGEST_ANSWER - len(answer)):
            answer += more
        return answer
    finally:
        writer.transport.abort()


async def ask_in_the_clear(host: str, ip: str, port: int, ca: bytes | None) -> Bulletin | None:
    """Raise if nothing takes the connection, and return None if no bulletin passes. TLS then says what is wrong."""
    nonce, streams = secrets.token_hex(16), await asyncio.open_connection(ip, port)
    with contextlib.suppress(OSError, *_UNFIT):
        answer = await _exchange(*streams, f"GET /bulletin/{nonce} HTTP/1.0\r\n\r\n")
        if ca and (parts := re.search(rb"(?s)\r\n\r\n(\S+) (\S+)[^\n]*\n(.*)", answer)):
            leaf = x509.load_der_x509_certificate(base64.b64decode(parts[2]))
            _verify(leaf, base64.b64decode(parts[1]), f"driftproof bulletin 1\n{nonce}\n".encode() + parts[3])
            if signer := _holder_if_valid(leaf, host, ca):
                return Bulletin(signer, parts[3].decode())
    return None


def _verify(leaf: x509.Certificate, signature: bytes, message: bytes) -> None:
    match key := leaf.public_key():
        case ec.EllipticCurvePublicKey():
            key.verify(signature, message, ec.ECDSA(hashes.SHA256()))
        case rsa.RSAPublicKey():
            key.verify(signature, message, padding.PKCS1v15(), hashes.SHA256())
        case ed25519.Ed25519PublicKey():
            key.verify(signature, message)
        case _:
            raise exceptions.InvalidSignature


def _is_current(certificate: x509.Certificate) -> bool:
    return certificate.not_valid_before_utc <= datetime.datetime.now(datetime.UTC) <= certificate.not_valid_after_utc


def _has_issued(issuer: x509.Certificate, leaf: x509.Certificate) -> bool:
    with contextlib.suppress(*_UNFIT):
        leaf.verify_directly_issued_by(issuer)
        return issuer.extensions.get_extension_for_class(x509.BasicConstraints).value.ca and _is_current(issuer)
    return False


def _holder_if_valid(leaf: x509.Certificate, host: str, ca: bytes) -> str:
    """Pass only a certificate that names the host itself, and that a trusted CA has signed itself."""
    names = leaf.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    hosts = *names.get_values_for_type(x509.DNSName), *map(str, names.get_values_for_type(x509.IPAddress))
    issued = any(_has_issued(issuer, leaf) for issuer in x509.load_pem_x509_certificates(ca))
    if not issued or not _is_current(leaf) or host.lower() not in map(str.lower, hosts):
        return ""
    labels = {x509.NameOID.SERIAL_NUMBER: "serialNumber", x509.NameOID.ORGANIZATION_NAME: "organizationName"}
    return holder_of(
        {
            "subjectAltName": [("URI", uri) for uri in names.get_values_for_type(x509.UniformResourceIdentifier)],
            "subject": [[(labels.get(field.oid), field.value) for field in leaf.subject]],
            "serialNumber": f"{leaf.serial_number:x}",
        }
    )


async def ask_over_tls(host: str, ip: str, port: int, ca: bytes | None) -> Bulletin:
    """It hears any node, or a revoked one could keep the sound ones from being heard by calling them revoked."""
    reader, writer = await asyncio.open_connection(ip, port, ssl=context_trusting(ca), server_hostname=host)
    signer, authority = holder_of(writer.get_extra_info("peercert")), f"[{host}]" if ":" in host else host
    request = f"GET /revoked HTTP/1.0\r\nHost: {authority}:{port}\r\nDriftproof-Bulletin: 1\r\n\r\n"
    answer = await _exchange(reader, writer, request)
    if re.match(rb"\S+ 200", answer):
        return Bulletin(signer, answer.partition(b"\r\n\r\n")[2].decode())
    if re.match(rb"\S+ 404", answer):  # its release has no list, and so neither has its cluster
        return Bulletin(signer, "")
    raise OSError("the door hears no server")
