"""Checks the cases that the Go test TestRecordedFramesAreThoseOfToday has written."""

import json
import random
import unittest
from base64 import b64decode
from pathlib import Path
from typing import Any

from driftproof import Message
from driftproof._frames import writer
from driftproof._frames.flow import UNLIMITED, Credit, Flow
from driftproof._frames.frame import HEADER, frame
from driftproof._frames.reader import Acks, GarbledError, Held, Notice, Probed, Reader, Reply, Said, Welcome
from driftproof._frames.unanswered import Request, Unanswered, trip_for
from driftproof._outbox import Outbox
from driftproof.v1 import driftproof_pb2 as pb

RECORDED = json.loads((Path(__file__).parents[2] / "conformance/testdata/frames.json").read_text())


def cases(kind: str) -> list[Any]:
    found = [each[kind] for each in RECORDED if kind in each]
    assert found, kind
    return found


def words(said: Said) -> tuple[object, ...]:
    """Write down what a frame says, in the words of the recorded cases."""
    match said:
        case Welcome():
            return "welcome", said.door, said.slot_sets.hex(), said.first_credit, round(said.leave_within * 1e3)
        case Credit():
            return "credit", *said[:3], round(said.pause * 1e6)
        case Held():
            return "held", round(said.seconds * 1e6)
        case Acks():
            return tuple(word for ack in said.each for word in ("ack", *ack))
        case Probed():
            return "probed", *map(json.dumps, said)
        case Reply(number, answer):
            return "reply", number, answer.hex() if isinstance(answer, bytes) else pb.Code.Name(answer.code)
        case Notice():
            return "notice", *said
    return "error", pb.Code.Name(said.code), said.message


def hear(*pieces: bytes) -> str:
    reader = Reader()
    return " ".join(str(word) for piece in pieces for said in reader.read(piece) for word in words(said))


def send(unanswered: Unanswered, shards: list[int], now: float = 0) -> tuple[Request, int]:
    """Send a request with one event for each of the shards, and return it with its first tag."""
    outboxes = [Outbox(shard, 3, 7, lambda: None) for shard in shards]
    for outbox in outboxes:
        outbox.add((b"a",), None, b"", 1)
    frames = unanswered.send(request := Request([outbox.take(0) for outbox in outboxes], 0, now), 77)
    assert frames
    return request, int.from_bytes(frames[HEADER.size :][:4], "little")


class Frames(unittest.TestCase):
    def test_hello_probe_and_renewal_are_written_as_in_go(self) -> None:
        self.assertEqual(writer.hello("hårbor", "dp_key", 2**63 + 5), b64decode(*cases("hello")))
        self.assertEqual(writer.probe(), b64decode(*cases("probe")))
        renewal = pb.RenewRequest(number=300, session=pb.Session(secret=77)).SerializeToString()
        self.assertEqual(writer.renewal(9, renewal), b64decode(*cases("renewal")))

    def test_appends_are_written_as_the_door_codes_them(self) -> None:
        for each in cases("append"):
            recorded, outbox = each["Events"] or [], Outbox(each["Shard"], each["Token"], each["Seq"], lambda: None)
            messages = [Message(event["Subject"], b64decode(event["Data"])) for event in recorded]
            outbox.has_messages = any(message.subject for message in messages)
            shards = [event["Shard"] for event in recorded] if each["OfBlock"] else None
            outbox.add(tuple(m if m.subject else m.data for m in messages), shards, each["Cursor"].encode(), 1)
            frames = Unanswered().send(Request([outbox.take(each["Mark"])], 0, 0), each["Secret"])
            self.assertEqual(frames, b64decode(each["Frame"]))

    def test_plain_events_are_written_alike_by_the_quick_way(self) -> None:
        events = [bytes(size) for size in (0, 1, 127, 128, 1 << 14)]
        self.assertEqual(writer._events(events, has_messages=False), writer._events(events, has_messages=True))

    def test_answers_are_read_as_in_go_wherever_they_are_split(self) -> None:
        data = b"".join(b64decode(each["Frame"]) for each in cases("answer"))
        says = " ".join(each["Says"] for each in cases("answer")).strip()
        for at in range(len(data)):
            self.assertEqual(hear(data[:at], data[at:]), says)
        self.assertEqual(hear(*(bytes([byte]) for byte in data)), says)

    def test_each_status_means_what_it_does_over_grpc(self) -> None:
        meanings = {
            "stored": [],
            "repeated": [(pb.CODE_UNAVAILABLE, False)],  # which a door never sends on a connection
            "out of order": [(pb.CODE_OUT_OF_ORDER, False)],
            "fenced": [(pb.CODE_FENCED, False)],
            "conflict": [(pb.CODE_CONFLICT, False)],
            "cursor required": [(pb.CODE_INVALID, False)],
            "busy": [(pb.CODE_UNAVAILABLE, False)],
            "disk full": [(pb.CODE_UNAVAILABLE, False)],
            "misplaced": [(pb.CODE_INVALID, False)],
            "the shard's storage set has stopped": [(pb.CODE_UNAVAILABLE, True)],
        }
        for status, name in cases("status"):
            request, tag = send(unanswered := Unanswered(), [1])
            self.assertTrue(unanswered.acked([(tag, 1, 3, 7, status)], 0))
            self.assertEqual([(f.error.code, f.set_stopped) for f in request.answer.failures.values()], meanings[name])

    def test_acks_count_in_any_order_once_each_and_only_if_they_fit(self) -> None:
        request, tag = send(unanswered := Unanswered(), [1, 2])
        unanswered.acked([(9, 1, 3, 7, 1), (tag, 2, 3, 7, 1), (tag, 1, 4, 7, 1), (tag, 1, 3, 8, 1)], 0)
        unanswered.credited(UNLIMITED._replace(storage_set=5))
        self.assertFalse(unanswered.acked([(tag + 1, 2, 3, 7, 1)] * 2, 0))
        unanswered.credited(UNLIMITED)
        self.assertTrue(unanswered.acked([(tag, 1, 3, 7, 4)], 0))
        self.assertEqual((list(request.answer.failures), request.answer.sets, unanswered.empty), ([0], {1: 5}, True))

    def test_trips_are_rounded_as_in_go_and_soon_forgotten(self) -> None:
        for micros, bits in cases("trip"):
            self.assertEqual(trip_for(micros / 1e6) << 20, bits)
        _, tag = send(unanswered := Unanswered(), [1])
        unanswered.held = 0.018
        unanswered.acked([(tag, 1, 3, 7, 1)], 0.1)
        trips = [send(unanswered, [1], now)[1] >> 20 for now in (0.2, 1.7)]
        self.assertEqual([tag >> 20, *trips], [63, trip_for(0.082), 63])

    def test_a_flow_sends_just_when_go_would(self) -> None:
        flow = Flow()
        for step in cases("steps")[0]:
            micros, what, cost, *told = step.split()
            now = int(micros) / 1e6
            if what == "answered":
                flow.answered(int(cost), Credit(0, int(told[0]), 0, int(told[1]) / 1e6), now)
                continue
            self.assertEqual("sent" if flow.room(40_000, 0.005, now) else "kept", what, step)
            if what == "sent":
                flow.sent(int(cost), now)

    def test_a_client_pauses_for_its_own_link_as_go_would(self) -> None:
        unanswered = Unanswered()
        for sent_at, now, held, credit, pause in cases("link")[0]:
            request, tag = send(unanswered, [1], sent_at / 1e6)
            unanswered.credited(Credit(0, credit, 0, 0))
            unanswered.held = held / 1e6
            unanswered.acked([(tag, 1, 3, 7, 1)], now / 1e6)
            self.assertAlmostEqual(request.answer.credit.pause * 1e6, pause, delta=2)

    def test_a_frame_with_any_bit_flipped_is_never_believed(self) -> None:
        for each in cases("answer"):
            for bit in range(8 * len(whole := b64decode(each["Frame"]))):
                data = bytearray(whole + bytes(256))  # they complete a frame that claims to be longer
                data[bit // 8] ^= 1 << bit % 8
                try:
                    self.assertIsNone(next(Reader().read(bytes(data)), None))
                except GarbledError:
                    continue
                self.assertIn(bit // 8, (3, 4, 5))

    def test_any_body_with_a_right_checksum_is_read_or_refused(self) -> None:
        chance, frames, tries, refused = random.Random(1), [b64decode(c["Frame"]) for c in cases("answer")], 30_000, 0
        for _ in range(tries):
            whole = chance.choice(frames)
            body = bytearray((whole + bytes(3))[HEADER.size : max(len(whole) + chance.randrange(-9, 4), 0)])
            for _ in range(chance.randrange(5) if body else 0):
                body[chance.randrange(len(body))] = chance.randrange(256)
            try:
                list(Reader().read(frame(chance.randrange(16) if chance.random() < 0.25 else whole[1], bytes(body))))
            except GarbledError:
                refused += 1
        self.assertTrue(tries / 10 < refused < tries * 9 / 10, refused)
