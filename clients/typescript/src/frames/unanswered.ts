import { create } from "@bufbuild/protobuf";
import { type BatchFailure, BatchFailureSchema, Code } from "../gen/driftproof/v1/driftproof_pb.js";
import type { Copy } from "../outbox.js";
import { type Credit, UNLIMITED } from "./flow.js";
import { Link } from "./link.js";
import type { Ack } from "./reader.js";
import { type FrameWriter, type Hash, seqOf } from "./writer.js";

/** The answer to a request of many batches. It means the same on either way to the door. */
export interface Answer {
  stored: number;
  readonly failures: BatchFailure[];
  /** The storage set of each batch, or none for set 0. */
  readonly sets: number[];
  /** What came with its last ack. */
  credit: Credit;
}

/** The batches of one write, and their acks so far. */
export class Request implements Answer {
  stored = 0;
  readonly failures: BatchFailure[] = [];
  readonly sets: number[] = [];
  credit = UNLIMITED;

  constructor(
    readonly copies: readonly Copy[],
    readonly cost: number,
    readonly sentAt: number,
  ) {}

  get answered(): boolean {
    return this.stored + this.failures.length === this.copies.length;
  }
}

const STORED = 1;
const SET_STOPPED = 10;
const REFUSALS = new Map([
  [3, { code: Code.OUT_OF_ORDER, message: "an earlier batch has not arrived" }],
  [4, { code: Code.FENCED, message: "the token is not the shard's live grant" }],
  [5, { code: Code.CONFLICT, message: "the batch's number belongs to another batch" }],
  [6, { code: Code.INVALID, message: "the stream has a cursor, so every append must carry one" }],
  [9, { code: Code.INVALID, message: "an item is for a shard outside the block" }],
]);
/** Any other status leaves the batch undecided. */
const PUSHED_BACK = { code: Code.UNAVAILABLE, message: "the append was pushed back" };

/** A tag has the client's own number in these bits, and the trip above them. */
const NUMBER_BITS = 20;
const NUMBERS = 1 << NUMBER_BITS;
const UNKNOWN_TRIP = 63;
const TRIP_LASTS_MS = 1500;

/** Rounds the time that an append and its answer have spent outside the door. */
export const tripFor = (ms: number) => Math.min(1 + Math.floor(Math.sqrt(4 * Math.max(ms, 0))), UNKNOWN_TRIP - 1);

/** The batches that one connection has sent, by their tags. */
export class Unanswered {
  readonly #places = new Map<number, { request: Request; index: number }>();
  readonly #hash: Hash;
  readonly #link = new Link();
  #last = 0;
  #credit = UNLIMITED;
  #heldMs = 0;
  #trip = 0;
  #timedAt = -Infinity;

  constructor(hash: Hash) {
    this.#hash = hash;
  }

  get empty(): boolean {
    return this.#places.size === 0;
  }

  /** Gives each batch a tag that no unanswered one has, and writes it. It returns false if there are too few. */
  send(request: Request, secret: bigint, out: FrameWriter): boolean {
    if (this.#places.size + request.copies.length >= NUMBERS) return false;
    const trip = (request.sentAt - this.#timedAt < TRIP_LASTS_MS ? this.#trip : UNKNOWN_TRIP) << NUMBER_BITS;
    for (const [index, { outbox, batch }] of request.copies.entries()) {
      do this.#last = (this.#last + 1) % NUMBERS;
      while (this.#places.has(this.#last));
      this.#places.set(this.#last, { request, index });
      out.append(trip | this.#last, secret, outbox.ref, batch, this.#hash);
    }
    return true;
  }

  credited(credit: Credit): void {
    this.#credit = credit;
    this.#heldMs = 0;
  }

  held(ms: number): void {
    this.#heldMs = ms;
  }

  /** Says whether the ack has completed a request. One that fits no batch is passed over. */
  acked({ tag, shard, token, seq, status }: Ack, now: number): boolean {
    const place = this.#places.get(tag % NUMBERS);
    if (!place) return false;
    const { request, index } = place;
    const { outbox, batch } = request.copies[index] as Copy;
    if (shard !== outbox.ref.shardId || token !== outbox.ref.token || seq !== seqOf(batch)) return false;
    this.#places.delete(tag % NUMBERS);
    request.credit = this.#credit;
    if (this.#credit.set !== 0) request.sets[index] = this.#credit.set;
    if (status === STORED) {
      request.stored++;
      this.#trip = tripFor(now - request.sentAt - this.#heldMs);
      this.#timedAt = now;
      request.credit = this.#link.paced(this.#credit, this.#heldMs, request.sentAt, now);
    } else {
      const error = REFUSALS.get(status) ?? PUSHED_BACK;
      request.failures.push(create(BatchFailureSchema, { index, error, setStopped: status === SET_STOPPED }));
    }
    return request.answered;
  }
}
