import { fromBinary } from "@bufbuild/protobuf";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { ErrorSchema, type Error as Refusal } from "../gen/driftproof/v1/driftproof_pb.js";
import { type Credit, UNLIMITED } from "./flow.js";
import { checksum, HEADER, Type, VERSION } from "./frame.js";

/** What the client needs of a door's greeting, which comes again whenever it changes. */
export interface Welcome {
  /** The name by which the door's answers over gRPC are known. */
  door: string;
  /** The storage set of each slot. Set 0 has any others. */
  slotSets: Buffer;
  /** The credit before any answer. */
  firstCredit: number;
  /** Is not 0 if its clients are to go elsewhere. */
  leaveWithinMs: number;
}

/** The answer to one copy of a batch. */
export interface Ack {
  tag: number;
  shard: number;
  token: bigint;
  seq: bigint;
  status: number;
}

export interface Probed {
  hasLeader: boolean;
  holdsAppends: boolean;
  /** The answer is still to come. */
  receiving: boolean;
  leaderIsLate: boolean;
}

/** Takes what a door says. */
export interface Listener {
  welcomed(welcome: Welcome): void;
  /** The door then closes the connection. */
  refused(error: Refusal): void;
  /** This comes before the acks that it is for. */
  credited(credit: Credit): void;
  /** Says how long the door had the appends whose acks follow. */
  held(ms: number): void;
  acked(ack: Ack): void;
  probed(answer: Probed): void;
  /** Gives the answer to a renewal, which is a coded update or a refusal. */
  replied(id: bigint, answer: Buffer | Refusal): void;
  /** Hints that a session's changes have reached a version, or with SESSION_ENDED that it has ended. */
  noticed(secret: bigint, version: bigint): void;
}

export const SESSION_ENDED = 2n ** 64n - 1n;

/** After this, a reader is of no more use. */
export class GarbledError extends Error {}

const MOST_BODY = 16 << 20;
const ACK_BYTES = 25;
const NOTICE_BYTES = 16;
const LONGEST_PAUSE_MS = 1000;
const USUAL_FIRST_CREDIT = 64 << 10;
const WelcomeField = { self: 4, spreadMs: 6, slow: 7, slotSets: 8, firstCredit: 44, door: 90 } as const;
const ResponseField = { error: 1, update: 2 } as const;

/** Reads a door's frames, wherever their bytes are split. It passes over types that it does not know. */
export class FrameReader {
  readonly #listener: Listener;
  /** The start of a frame. It is joined once there are as many bytes as are wanted. */
  #pieces: Buffer[] = [];
  #had = 0;
  #wanted = 0;

  constructor(listener: Listener) {
    this.#listener = listener;
  }

  read(bytes: Buffer): void {
    this.#pieces.push(bytes);
    this.#had += bytes.length;
    if (this.#had < this.#wanted) return;
    const all = this.#pieces.length === 1 ? bytes : Buffer.concat(this.#pieces);
    let at = 0;
    for (this.#wanted = 0; at < all.length; ) {
      if (all[at] !== VERSION) throw new GarbledError("the answer is not a frame of a known version");
      const size = all.length - at < HEADER ? 0 : all.readUInt32LE(at + 2);
      if (size > MOST_BODY) throw new GarbledError("a frame is too large");
      if (all.length - at < HEADER + size) {
        this.#wanted = HEADER + size;
        break;
      }
      const [type, body] = [all.readUInt8(at + 1), all.subarray(at + HEADER, at + HEADER + size)];
      if (all.readUInt32LE(at + 6) !== checksum(type, body)) throw new GarbledError("a checksum does not match");
      this.#tell(type, body);
      at += HEADER + size;
    }
    this.#pieces = at < all.length ? [all.subarray(at)] : [];
    this.#had = all.length - at;
  }

  #tell(type: number, body: Buffer): void {
    const to = this.#listener;
    const need = (whole: boolean) => {
      if (!whole) throw new GarbledError(`a frame of type ${type} is cut short`);
    };
    switch (type) {
      case Type.welcome:
        to.welcomed(parsed(parseWelcome, body));
        break;
      case Type.error:
        to.refused(parsed(parseRefusal, body));
        break;
      case Type.credit:
        need(body.length >= 5); // fields that are 0 may be left off the end
        to.credited({
          set: body.readUInt8(0),
          bytes: Math.min(body.readUInt32LE(1), UNLIMITED.bytes),
          mark: body.length < 13 ? 0n : body.readBigUInt64LE(5),
          pauseMs: body.length < 17 ? 0 : Math.min(body.readUInt32LE(13) / 1000, LONGEST_PAUSE_MS),
        });
        break;
      case Type.held:
        need(body.length >= 4);
        to.held(body.readUInt32LE(0) / 1000);
        break;
      case Type.acks:
        need(body.length % ACK_BYTES === 0);
        for (let at = 0; at < body.length; at += ACK_BYTES) {
          to.acked({
            tag: body.readUInt32LE(at),
            shard: body.readUInt32LE(at + 4),
            token: body.readBigUInt64LE(at + 8),
            seq: body.readBigUInt64LE(at + 16),
            status: body.readUInt8(at + 24),
          });
        }
        break;
      case Type.probed: {
        const has = (flag: number) => ((body[0] ?? 0) & flag) !== 0;
        to.probed({ hasLeader: has(1), holdsAppends: has(2), receiving: has(4), leaderIsLate: has(8) });
        break;
      }
      case Type.reply:
        need(body.length >= 8);
        to.replied(body.readBigUInt64LE(0), parsed(parseResponse, body.subarray(8)));
        break;
      case Type.notices:
        need(body.length % NOTICE_BYTES === 0);
        for (let at = 0; at < body.length; at += NOTICE_BYTES) {
          to.noticed(body.readBigUInt64LE(at), body.readBigUInt64LE(at + 8));
        }
        break;
    }
  }
}

function parsed<T>(parse: (body: Uint8Array) => T, body: Uint8Array): T {
  try {
    return parse(body);
  } catch (cause) {
    throw new GarbledError("a frame's body does not parse", { cause });
  }
}

const parseRefusal = (body: Uint8Array) => fromBinary(ErrorSchema, body);

function parseWelcome(body: Uint8Array): Welcome {
  const welcome = { door: "", slotSets: Buffer.alloc(0), firstCredit: USUAL_FIRST_CREDIT, leaveWithinMs: 0 };
  const slow: string[] = [];
  let [self, spreadMs] = ["", 0];
  for (const reader = new BinaryReader(body); reader.pos < reader.len; ) {
    const [field, kind] = reader.tag();
    if (field === WelcomeField.self) self = reader.string();
    else if (field === WelcomeField.spreadMs) spreadMs = reader.uint32();
    else if (field === WelcomeField.slow) slow.push(reader.string());
    else if (field === WelcomeField.slotSets) welcome.slotSets = Buffer.from(reader.bytes());
    else if (field === WelcomeField.firstCredit) welcome.firstCredit = reader.uint32() || USUAL_FIRST_CREDIT;
    else if (field === WelcomeField.door) welcome.door = reader.string();
    else reader.skip(kind, field);
  }
  welcome.firstCredit = Math.min(welcome.firstCredit, UNLIMITED.bytes);
  welcome.leaveWithinMs = slow.includes(self) ? spreadMs : 0;
  return welcome;
}

/** A door may give the update in several pieces, which protobuf merges when they are joined. */
function parseResponse(body: Uint8Array): Buffer | Refusal {
  const pieces: Uint8Array[] = [];
  for (const reader = new BinaryReader(body); reader.pos < reader.len; ) {
    const [field, kind] = reader.tag();
    if (field === ResponseField.error) return parseRefusal(reader.bytes());
    if (field === ResponseField.update) pieces.push(reader.bytes());
    else reader.skip(kind, field);
  }
  if (pieces.length === 0) throw new Error("a renewal's reply is empty");
  return Buffer.concat(pieces);
}
