"""The turns of a name's addresses."""

import socket
import unittest
from unittest import mock

from driftproof import _names


class NamesTest(unittest.IsolatedAsyncioTestCase):
    async def test_each_visit_begins_at_the_next_address_in_whatever_order_they_come(self) -> None:
        for rotation in 0, 1:
            ips, names = ["192.0.2.1", "192.0.2.2", "::1"], _names.Names()
            with mock.patch.object(socket, "getaddrinfo") as answer, mock.patch.object(_names, "_FRESH_WAIT", 60):
                for want in "::ffff:192.0.2.1", "::ffff:192.0.2.2", "::1", "::ffff:192.0.2.1", "::ffff:192.0.2.2":
                    answer.return_value = [((ip, 7400),) for ip in ips]
                    target = names.next_target("db:7400")
                    for _ in range(2):
                        self.assertEqual((await target()).split(",")[0], f"ipv6:[{want}]:7400")
                    ips[0], ips[rotation] = ips[rotation], ips[0]
