// Checks the cases that the Go test TestRecordedFramesAreThoseOfToday has written.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { Flow, UNLIMITED } from "../src/frames/flow.js";
import { checksum, HEADER } from "../src/frames/frame.js";
import { FrameReader, GarbledError } from "../src/frames/reader.js";
import { Request, tripFor, Unanswered } from "../src/frames/unanswered.js";
import { FrameWriter, loadHash } from "../src/frames/writer.js";
import { Code, RenewRequestSchema } from "../src/gen/driftproof/v1/driftproof_pb.js";
import { type Append, type Batch, Outbox } from "../src/outbox.js";

interface Recorded {
  hello: string;
  probe: string;
  renewal: string;
  append: Record<"Secret" | "Token" | "Seq" | "Mark" | "Cursor" | "Frame", string> & {
    Shard: number;
    OfBlock: boolean;
    Events: { Shard: number; Data: string; Subject: string }[] | null;
  };
  answer: { Says: string; Frame: string };
  status: [number, string];
  trip: [number, number];
  steps: string[];
  link: [number, number, number, number, number][];
}

const hash = await loadHash();
// JSON.parse would round numbers of 64 bits.
const recorded: Partial<Recorded>[] = JSON.parse(
  readFileSync("../conformance/testdata/frames.json", "utf8").replace(/("(?:Secret|Token|Seq|Mark)":)(\d+)/g, '$1"$2"'),
);
const bytes = (base64: string) => Buffer.from(base64, "base64");

function cases<Kind extends keyof Recorded>(kind: Kind): Recorded[Kind][] {
  const found = recorded.filter((each) => kind in each).map((each) => each[kind] as Recorded[Kind]);
  assert.notEqual(found.length, 0, kind);
  return found;
}

/** Writes down what frames say, in the words of the recorded cases. */
function listen(): { reader: FrameReader; heard: () => string } {
  const words: unknown[] = [];
  const note = (...said: unknown[]) => void words.push(...said);
  const reader = new FrameReader({
    welcomed: (w) => note("welcome", w.door, w.slotSets.toString("hex"), w.firstCredit, w.leaveWithinMs),
    refused: ({ code, message }) => note("error", `CODE_${Code[code]}`, message),
    credited: (c) => note("credit", c.set, c.bytes, c.mark, Math.round(c.pauseMs * 1000)),
    held: (ms) => note("held", Math.round(ms * 1000)),
    acked: (a) => note("ack", a.tag, a.shard, a.token, a.seq, a.status),
    probed: (p) => note("probed", p.hasLeader, p.holdsAppends, p.receiving, p.leaderIsLate),
    replied: (id, a) => note("reply", id, Buffer.isBuffer(a) ? a.toString("hex") : `CODE_${Code[a.code]}`),
    noticed: (secret, version) => note("notice", secret, version),
  });
  return { reader, heard: () => words.join(" ") };
}

function survives(reader: FrameReader, frame: Buffer): boolean {
  try {
    reader.read(frame);
    return true;
  } catch (error) {
    if (error instanceof GarbledError) return false;
    throw error;
  }
}

function copyOf(outbox: Outbox, append: Append, mark = 0n) {
  outbox.add(append);
  return { outbox, batch: outbox.take(mark) as Batch, first: true };
}

/** Sends a request with one event for each of the shards, and returns its tags. */
function send(unanswered: Unanswered, shards: number[], now = 0) {
  const append = () => ({ events: [Buffer.from("a")], cursor: Buffer.alloc(0), size: 1 });
  const copies = shards.map((shardId) => copyOf(new Outbox({ shardId, token: 3n }, 7, () => {}), append()));
  const [request, out] = [new Request(copies, 0, now), new FrameWriter()];
  assert(unanswered.send(request, 77n, out));
  return { request, firstTag: out.finish().readUInt32LE(HEADER) };
}

const ack = (tag: number, shard: number, status = 1) => ({ tag, shard, token: 3n, seq: 7n, status });

test("a hello, a probe and a renewal are written as in Go", () => {
  const written = (out: FrameWriter) => [out.finish().toString("base64")];
  assert.deepEqual(written(new FrameWriter().hello("hårbor", "dp_key", 2n ** 63n + 5n)), cases("hello"));
  assert.deepEqual(written(new FrameWriter().probe()), cases("probe"));
  const renewal = toBinary(RenewRequestSchema, create(RenewRequestSchema, { number: 300n, session: { secret: 77n } }));
  assert.deepEqual(written(new FrameWriter().renew(9n, renewal)), cases("renewal"));
});

test("appends are written as the door codes them", () => {
  for (const each of cases("append")) {
    const events = each.Events ?? [];
    const outbox = new Outbox({ shardId: each.Shard, token: BigInt(each.Token) }, Number(each.Seq), () => {});
    const append = {
      events: events.map(({ Data }) => bytes(Data)),
      subjects: events.map(({ Subject }) => Subject),
      shards: each.OfBlock ? events.map(({ Shard }) => Shard) : undefined,
      cursor: Buffer.from(each.Cursor),
      size: 1,
    };
    const out = new FrameWriter();
    new Unanswered(hash).send(new Request([copyOf(outbox, append, BigInt(each.Mark))], 0, 0), BigInt(each.Secret), out);
    assert.equal(out.finish().toString("base64"), each.Frame);
  }
});

test("answers are read as in Go, wherever they are split", () => {
  const all = Buffer.concat(cases("answer").map(({ Frame }) => bytes(Frame)));
  const says = cases("answer").map(({ Says }) => Says);
  const byBytes = listen();
  for (let at = 0; at < all.length; at++) {
    const { reader, heard } = listen();
    reader.read(all.subarray(0, at));
    reader.read(all.subarray(at));
    assert.equal(heard(), says.join(" ").trim());
    byBytes.reader.read(all.subarray(at, at + 1));
  }
  assert.equal(byBytes.heard(), says.join(" ").trim());
});

test("each status means what it does over gRPC", () => {
  const meanings: Record<string, string> = {
    stored: "stored",
    repeated: "UNAVAILABLE", // which a door never sends on a connection
    "out of order": "OUT_OF_ORDER",
    fenced: "FENCED",
    conflict: "CONFLICT",
    "cursor required": "INVALID",
    busy: "UNAVAILABLE",
    "disk full": "UNAVAILABLE",
    misplaced: "INVALID",
    "the shard's storage set has stopped": "UNAVAILABLE stopped",
  };
  for (const [status, name] of cases("status")) {
    const unanswered = new Unanswered(hash);
    const { request, firstTag } = send(unanswered, [1]);
    assert(unanswered.acked(ack(firstTag, 1, status), 0));
    const [failure] = request.failures;
    const meaning = failure?.error ? Code[failure.error.code] + (failure.setStopped ? " stopped" : "") : "stored";
    assert.equal(meaning, meanings[name]);
  }
});

test("acks count in any order, once each, and only if they fit their batch", () => {
  const unanswered = new Unanswered(hash);
  const { request, firstTag } = send(unanswered, [1, 2]);
  for (const wrong of [{ tag: 9 }, { shard: 2 }, { token: 4n }, { seq: 8n }]) {
    assert(!unanswered.acked({ ...ack(firstTag, 1), ...wrong }, 0));
  }
  unanswered.credited({ ...UNLIMITED, set: 5 });
  assert(!unanswered.acked(ack(firstTag + 1, 2), 0));
  assert(!unanswered.acked(ack(firstTag + 1, 2), 0));
  assert(!unanswered.empty);
  unanswered.credited(UNLIMITED);
  assert(unanswered.acked(ack(firstTag, 1, 4), 0));
  assert.deepEqual([request.stored, request.failures[0]?.index, [...request.sets]], [1, 0, [undefined, 5]]);
  assert(unanswered.empty);
});

test("trips are rounded as in Go, leave out the door's time, and are soon forgotten", () => {
  for (const [micros, bits] of cases("trip")) assert.equal(tripFor(micros / 1000) << 20, bits);
  const unanswered = new Unanswered(hash);
  const { firstTag } = send(unanswered, [1]);
  unanswered.held(18);
  unanswered.acked(ack(firstTag, 1), 100);
  const trips = [200, 1600].map((now) => send(unanswered, [1], now).firstTag >> 20);
  assert.deepEqual([firstTag >> 20, ...trips], [63, tripFor(82), 63]);
});

test("a flow sends just when Go would", () => {
  const flow = new Flow();
  for (const step of cases("steps").flat()) {
    const [micros, what, cost, credit, pause] = step.split(" ");
    const now = Number(micros) / 1000;
    if (what === "answered") {
      flow.answered(Number(cost), { ...UNLIMITED, bytes: Number(credit), pauseMs: Number(pause) / 1000 }, now);
    } else {
      assert.equal(flow.room(40_000, 5, now) > 0 ? "sent" : "kept", what, step);
      if (what === "sent") flow.sent(Number(cost), now);
    }
  }
});

test("a client pauses for its own link as Go would", () => {
  const unanswered = new Unanswered(hash);
  for (const [sentAt, now, held, bytes, pause] of cases("link").flat()) {
    const { request, firstTag } = send(unanswered, [1], sentAt / 1000);
    unanswered.credited({ ...UNLIMITED, bytes });
    unanswered.held(held / 1000);
    unanswered.acked(ack(firstTag, 1), now / 1000);
    assert.ok(Math.abs(request.credit.pauseMs * 1000 - pause) < 2, `${request.credit.pauseMs} ms at ${now}`);
  }
});

test("a frame with any bit flipped is never believed", () => {
  for (const { Frame } of cases("answer")) {
    for (let bit = 0; bit < 8 * bytes(Frame).length; bit++) {
      // The zeros complete a frame that claims to be longer, or begin a bad one.
      const [frame, at] = [Buffer.concat([bytes(Frame), Buffer.alloc(256)]), bit >> 3];
      frame.writeUInt8(frame.readUInt8(at) ^ (1 << (bit % 8)), at);
      const { reader, heard } = listen();
      assert(!survives(reader, frame) || (at >= 3 && at <= 5));
      assert.equal(heard(), "");
    }
  }
});

test("any body with a right checksum is read or refused", () => {
  let state = 1;
  const random = (below: number) => {
    state = (state * 48271) % 0x7fffffff;
    return state % below;
  };
  const [frames, tries] = [cases("answer").map(({ Frame }) => bytes(Frame)), 30_000];
  let refused = 0;
  for (let i = 0; i < tries; i++) {
    const chosen = frames[random(frames.length)] as Buffer;
    const frame = Buffer.concat([chosen], Math.max(chosen.length + random(13) - 9, HEADER));
    const body = frame.subarray(HEADER);
    for (let changes = random(5); changes > 0 && body.length > 0; changes--) body[random(body.length)] = random(256);
    if (random(4) === 0) frame[1] = random(16);
    frame.writeUInt32LE(body.length, 2);
    frame.writeUInt32LE(checksum(frame.readUInt8(1), body), 6);
    if (!survives(listen().reader, frame)) refused++;
  }
  assert(tries / 10 < refused && refused < (tries * 9) / 10, `refused ${refused}`);
});
