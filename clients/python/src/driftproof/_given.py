"""Takes settings as people save them, and keeps a key that was put into the wrong one out of every message."""

import re
from collections.abc import Mapping

from ._errors import InvalidError

_VARIABLES = "ADDR", "CA", "TLS", "KEY", "KEY_FILE", "ALLOW_CLEARTEXT_KEY", "EXPECT_CLUSTER", "ZONE", "IDENTITY_DIR"


def trim(value: str) -> str:
    """Drop what an editor or a shell leaves around a value: white space, line ends and a byte order mark."""
    return re.sub(r"\A[\s\ufeff]+|[\s\ufeff]+\Z", "", value)


def refuse_keys(**settings: object) -> None:
    """Other errors repeat a value, and some settings are sent to name servers or shown in the cluster's status."""
    for name, value in settings.items():
        if re.search("dp_[A-Z2-7]{26}", str(value)):
            raise InvalidError(
                f"{name} holds an API key, which belongs in DRIFTPROOF_KEY, "
                "or in the file that DRIFTPROOF_KEY_FILE names"
            )
        if "PRIVATE KEY-----" in str(value):
            raise InvalidError(f"{name} holds a private key, which belongs in a file")


def variables(env: Mapping[str, str]) -> dict[str, str]:
    """Return the client's variables, trimmed and checked."""
    found = {f"DRIFTPROOF_{name}": trim(env.get(f"DRIFTPROOF_{name}", "")) for name in _VARIABLES}
    refuse_keys(**found | {"DRIFTPROOF_KEY": ""})
    return found
