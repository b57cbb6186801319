import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import xxhash from "xxhash-wasm";
import { type Batch, costOf, type Outbox, partsOf } from "../outbox.js";
import { checksum, HEADER, Type, VERSION } from "./frame.js";

/** A door handles a frame of up to 64 KiB at once, and has a larger one wait for room. */
const QUICK_BYTES = 63 << 10;
const MARK_TAG = 0xffffffff;
const SUBJECT_SHIFT = 21;
const ASKS_ABOUT_APPENDS = 2;
const HelloField = { cluster: 1, key: 2, founding: 3 } as const;
const RENEW_FIELD = 4;

/** XXH64 with a seed of 0. */
export type Hash = (bytes: Uint8Array) => bigint;

let loading: Promise<Hash> | undefined;

export function loadHash(): Promise<Hash> {
  loading ??= xxhash().then(
    ({ h64Raw }) => h64Raw,
    (failure: unknown) => {
      loading = undefined;
      throw failure;
    },
  );
  return loading;
}

/** Returns what stands for a batch's number in its head and its ack. */
export const seqOf = ({ seq, save }: Batch) => (save === 0 ? BigInt(seq) : (1n << 62n) | BigInt(save));

class Bytes {
  buffer: Buffer;
  length = 0;

  constructor(size = 64) {
    this.buffer = Buffer.allocUnsafe(size);
  }

  get written(): Buffer {
    return this.buffer.subarray(0, this.length);
  }

  /** Returns the buffer, with room for so many more bytes. */
  #room(size: number): Buffer {
    if (this.length + size > this.buffer.length) {
      const larger = Buffer.allocUnsafe(2 * this.length + size);
      this.buffer.copy(larger, 0, 0, this.length);
      this.buffer = larger;
    }
    return this.buffer;
  }

  u32(value: number): this {
    this.length = this.#room(4).writeUInt32LE(value, this.length);
    return this;
  }

  u64(value: bigint): this {
    this.length = this.#room(8).writeBigUInt64LE(value, this.length);
    return this;
  }

  varint(value: number): this {
    const buffer = this.#room(8);
    let rest = value;
    for (; rest > 0x7f; rest = Math.floor(rest / 0x80)) buffer[this.length++] = (rest % 0x80) | 0x80;
    buffer[this.length++] = rest;
    return this;
  }

  bigVarint(value: bigint): this {
    let rest = value;
    for (; rest > Number.MAX_SAFE_INTEGER; rest >>= 7n) this.#room(1)[this.length++] = Number(rest & 0x7fn) | 0x80;
    return this.varint(Number(rest));
  }

  put(bytes: Uint8Array): this {
    this.#room(bytes.length).set(bytes, this.length);
    this.length += bytes.length;
    return this;
  }

  events({ events, subjects }: Batch): this {
    for (const [i, event] of events.entries()) {
      const subject = subjects?.[i];
      const size = subject ? Buffer.byteLength(subject) : 0;
      this.varint(sizeWord(size, event));
      if (subject) this.length += this.#room(size).write(subject, this.length);
      this.put(event);
    }
    return this;
  }
}

const sizeWord = (subject: number, event: Uint8Array) => (subject + event.length) | (subject << SUBJECT_SHIFT);

/** Returns the size of some of a batch's events as they are coded. */
function sizeOf({ events, subjects }: Batch, from: number, to: number): number {
  let size = 0;
  for (let i = from; i < to; i++) {
    const [event, subject] = [events[i] as Uint8Array, subjects?.[i] ? Buffer.byteLength(subjects[i] as string) : 0];
    size += Math.ceil((32 - Math.clz32(sizeWord(subject, event) | 1)) / 7) + subject + event.length;
  }
  return size;
}

function saveHead(batch: Batch, sum: bigint): Buffer {
  const head = new Bytes().varint(batch.events.length).varint(batch.seq).bigVarint(sum);
  head.varint(batch.cursor.length).put(batch.cursor);
  for (const { shard, from, to } of partsOf(batch)) {
    head.varint(shard).varint(to - from);
    head.varint(sizeOf(batch, from, to));
  }
  return head.written;
}

/** Codes a client's frames. */
export class FrameWriter {
  readonly #out: Bytes;
  /** Where the unfinished frame starts. */
  #start: number | undefined;

  constructor(size = 0) {
    this.#out = new Bytes(size + 64);
  }

  hello(cluster: string, key: string, founding: bigint): this {
    const hello = new BinaryWriter();
    if (cluster) hello.tag(HelloField.cluster, WireType.LengthDelimited).string(cluster);
    if (key) hello.tag(HelloField.key, WireType.LengthDelimited).string(key);
    if (founding) hello.tag(HelloField.founding, WireType.Bit64).fixed64(founding);
    this.#begin(Type.hello).put(hello.finish());
    return this.#end();
  }

  renew(id: bigint, request: Uint8Array): this {
    const body = new BinaryWriter().fixed64(id).tag(RENEW_FIELD, WireType.LengthDelimited).bytes(request);
    this.#begin(Type.request).put(body.finish());
    return this.#end();
  }

  probe(): this {
    this.#begin(Type.probe).varint(ASKS_ABOUT_APPENDS);
    return this.#end();
  }

  /** Adds a batch that has been taken, in the same frame as the last one if that has room. */
  append(tag: number, secret: bigint, { shardId, token }: Outbox["ref"], batch: Batch, hash: Hash): void {
    const out = this.#out;
    if (this.#start === undefined || out.length - this.#start + costOf(batch) > QUICK_BYTES) this.#begin(Type.appends);
    if (batch.mark) out.u32(MARK_TAG).u64(batch.mark);
    out.u32(tag).u64(secret).varint(shardId).bigVarint(token).bigVarint(seqOf(batch));
    const size = sizeOf(batch, 0, batch.events.length);
    if (batch.save === 0) {
      out.varint(batch.events.length).varint(size).varint(batch.cursor.length).put(batch.cursor).events(batch);
      return;
    }
    // The sum must be the one that a door gives the same save over gRPC, or a repeat that went that way would be taken
    // for another batch. It covers the events, and then the rest of the head.
    const events = new Bytes(size + 8).events(batch).written;
    const head = saveHead(batch, hash(saveHead(batch, hash(events))));
    out.varint(0).varint(size).varint(head.length).put(head).put(events);
  }

  finish(): Buffer {
    return this.#end().#out.written;
  }

  #begin(type: number): Bytes {
    this.#start = this.#end().#out.length;
    return this.#out.varint(VERSION).varint(type).u64(0n);
  }

  #end(): this {
    const [start, { buffer, length }] = [this.#start, this.#out];
    if (start === undefined) return this;
    const body = buffer.subarray(start + HEADER, length);
    buffer.writeUInt32LE(body.length, start + 2);
    buffer.writeUInt32LE(checksum(buffer.readUInt8(start + 1), body), start + 6);
    this.#start = undefined;
    return this;
  }
}
