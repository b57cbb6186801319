"""A firewall closes a follower's peer port for a minute. The nodes cannot set TCP_USER_TIMEOUT, as on macOS. In the control they can."""

import ctypes, errno, platform, socket, struct

from cluster import *


def withhold_the_option():
    """Has seccomp fail that one call, in this process and its children."""
    load, equals, give = 0x20, 0x15, 0x06
    setsockopt = {"x86_64": 54, "aarch64": 208}[platform.machine()]
    rules = [
        *[(load, 0, 0, 0), (equals, 0, 5, setsockopt)],
        *[(load, 0, 0, 24), (equals, 0, 3, socket.IPPROTO_TCP)],
        *[(load, 0, 0, 32), (equals, 0, 1, socket.TCP_USER_TIMEOUT)],
        (give, 0, 0, 0x50000 | errno.ENOPROTOOPT),  # SECCOMP_RET_ERRNO
        (give, 0, 0, 0x7FFF0000),  # SECCOMP_RET_ALLOW
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
    set_seccomp, mode_filter = 22, 2
    assert ctypes.CDLL(None).prctl(set_seccomp, mode_filter, struct.pack("HP", len(rules), ctypes.addressof(code))) == 0


if not CONTROL:
    withhold_the_option()
c = Cluster()
cut = c.followers()[0]
sh(f"nft 'table inet t {{ chain f {{ type filter hook forward priority 0; ip daddr 10.77.{cut}.2 tcp dport 7450 drop; }}; }}'")
time.sleep(60)
sh("nft delete table inet t")
back = until(lambda: c.get(cut, "/readyz")[0] == 200 and c.cli("status")[0] == 0, 25)
verdict(not back, "the server came back" if back else "25 s after its port was opened, the server is still cut off")
