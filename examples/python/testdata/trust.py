"""Checks whom Doors talks to. The arguments are a cluster's id, its doors, and a door of another cluster."""

import asyncio
import os
import sys
from unittest import TestCase, mock

from doors import Doors, RefusedError
from driftproof.v1 import driftproof_pb2 as pb

own, doors, stranger = sys.argv[1:]
test = TestCase()


async def cluster_at(addrs: str, expected: str = "") -> str:
    os.environ.update(DRIFTPROOF_ADDR=addrs, DRIFTPROOF_EXPECT_CLUSTER=expected)
    return (await Doors().call("Status", pb.StatusRequest(), pb.ClusterStatus)).cluster


async def main() -> None:
    one = doors.split(",")[0]
    test.assertEqual(await cluster_at(f"{stranger},{doors}"), own)
    test.assertEqual(await cluster_at(f"{stranger},{one}", own), own)
    for addrs, expected in (f"{stranger},{one}", ""), (stranger, own):
        with test.assertRaisesRegex(RefusedError, "WRONG_CLUSTER"):
            await cluster_at(addrs, expected)

    os.environ.update(DRIFTPROOF_ADDR="door.invalid:7400", DRIFTPROOF_KEY="secret")
    with mock.patch("grpc.aio.insecure_channel") as channel:
        with test.assertRaisesRegex(ValueError, "without TLS"):
            Doors()
        channel.assert_not_called()
        os.environ.update(DRIFTPROOF_ALLOW_CLEARTEXT_KEY="true")
        Doors()
        channel.assert_called_once()


asyncio.run(main())
