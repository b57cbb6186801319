import { padded } from "./checks.js";

/** What an event counts for besides its bytes. With it, a joined batch is within both limits on an append. */
export const EVENT_COST = 16;
/** Appends gather in pieces, which are joined when they are first sent. Only then is the door's credit known. */
const PIECE_BYTES = 4 << 10;
const JOINED_BYTES = 256 << 10;
const NO_SUBJECTS: string[] = [];

/** What one call appends. With no events, it saves the cursor. */
export interface Append {
  readonly events: Uint8Array[];
  /** Those of the first events, or undefined if none has one. */
  subjects?: string[] | undefined;
  /** In a block, the shard of each event. */
  readonly shards?: number[] | undefined;
  cursor: Uint8Array;
  size: number;
}

export interface Batch extends Append {
  readonly seq: number;
  /** How many of the lease's appends are in this batch or before it. */
  made: number;
  /** Its number as a save, which it gets when it is first sent. */
  save: number;
  /** The latest erasure that was known when it was first sent, which it thus cannot undo. */
  mark: bigint;
  /** Once it is sent, a batch is bound to its numbers and never changes. */
  sent: boolean;
  /** When its first append was made. */
  readonly since: number;
}

/** One copy of a batch. `first` says that all earlier ones of the lease were confirmed when it was sent. */
export interface Copy {
  readonly outbox: Outbox;
  readonly batch: Batch;
  readonly first: boolean;
}

/** Returns about what a door counts a batch for: its bytes, a head, and 32 for each event. */
export const costOf = ({ cursor, size, events }: Batch) =>
  25 + cursor.length + size + (32 - EVENT_COST) * events.length;

/** Splits a block's batch into runs of events for the same shard. A save's sum covers them, so both ways use these. */
export function partsOf({ shards = [] }: Batch): { shard: number; from: number; to: number }[] {
  const parts: ReturnType<typeof partsOf> = [];
  for (const [i, shard] of shards.entries()) {
    const last = parts.at(-1);
    if (last?.shard === shard) last.to++;
    else parts.push({ shard, from: i, to: i + 1 });
  }
  return parts;
}

function absorb(batch: Batch, { events, subjects, shards, cursor, size }: Append, made: number): void {
  if (subjects) {
    batch.subjects = padded(batch.subjects, batch.events.length);
    for (const subject of subjects) batch.subjects.push(subject);
  }
  for (const event of events) batch.events.push(event);
  if (shards) for (const shard of shards) batch.shards?.push(shard);
  batch.cursor = cursor;
  batch.size += size;
  batch.made = made;
}

const endOf = (batch: Batch) => (batch.shards ? batch.seq : batch.seq + batch.events.length);

/** The appends of one lease that have no outcome yet. */
export class Outbox {
  /** The numbers below `stored` are known to be stored, and those from there up to `next` are given to events. */
  stored: number;
  next: number;
  /** These count appends, with or without events. Those after `confirmed` up to `doubted` were given up, and may be stored. */
  made = 0;
  confirmed = 0;
  doubted = 0;
  size = 0;
  /** That of the latest append. */
  cursor: Uint8Array | undefined;
  /** Window keeps these two. */
  parked = false;
  answeredIn = 0;
  onStored: ((events: number, since: number) => void) | undefined;
  #batches: Batch[] = [];
  /** How many of the batches are on the current stream. */
  #flying = 0;
  #saves = 0;
  readonly #answered: () => void;

  constructor(
    readonly ref: { readonly shardId: number; readonly token: bigint },
    next: number,
    answered: () => void,
  ) {
    this.stored = this.next = next;
    this.#answered = answered;
  }

  get pending(): boolean {
    return this.#batches.length > 0;
  }

  get anySent(): boolean {
    return this.#batches[0]?.sent ?? false;
  }

  /** Says whether any batch is on the current stream. */
  get flying(): boolean {
    return this.#flying > 0;
  }

  /** Says whether no earlier batch is pending. */
  isFirst(batch: Batch): boolean {
    return this.#batches[0] === batch;
  }

  /** Joins appends that gather before the next request into one batch, which costs far less than one each. */
  add(append: Append): void {
    const { events, subjects, shards, cursor, size } = append;
    const last = this.#batches.at(-1);
    const made = ++this.made;
    this.cursor = cursor;
    if (last && !last.sent && last.size + size <= PIECE_BYTES) {
      absorb(last, append, made);
    } else {
      const seq = this.next;
      const since = performance.now();
      this.#batches.push({ seq, events, subjects, shards, cursor, size, made, save: 0, mark: 0n, sent: false, since });
    }
    if (!shards) this.next += events.length;
    this.size += size;
  }

  /** A parked lease tries only its first batch. */
  get sendable(): boolean {
    return this.#flying < this.#batches.length && !(this.parked && this.#flying > 0);
  }

  /** Returns the next batch to send. A door takes one whole, so it is joined only up to the credit. */
  take(mark = 0n, credit = JOINED_BYTES): Batch | undefined {
    const batch = this.sendable ? this.#batches[this.#flying] : undefined;
    if (batch) {
      if (!batch.sent) this.#join(batch, Math.min(credit, JOINED_BYTES));
      if (!batch.sent && endOf(batch) === batch.seq) batch.save = ++this.#saves;
      if (!batch.sent) batch.mark = mark;
      batch.sent = true;
      this.#flying++;
    }
    return batch;
  }

  #join(batch: Batch, most: number): void {
    const from = this.#flying + 1;
    let end = from;
    for (let next = this.#batches[end]; next && batch.size + next.size <= most; next = this.#batches[++end]) {
      absorb(batch, next, next.made);
    }
    if (end > from) this.#batches.splice(from, end - from);
  }

  /** Returns a batch as a request of gRPC has it. */
  coded(batch: Batch) {
    const { seq, events, subjects, shards, cursor, save } = batch;
    const { shardId, token } = this.ref;
    const parts = partsOf(batch).map(({ shard, from, to }) => ({
      poolIndex: shard,
      events: events.slice(from, to),
      subjects: subjects ? padded(subjects.slice(from, to), to - from) : NO_SUBJECTS,
    }));
    return {
      shardId,
      token,
      seq: BigInt(seq),
      cursor,
      save: BigInt(save),
      events: shards ? [] : events,
      subjects: subjects && !shards ? padded(subjects, events.length) : NO_SUBJECTS,
      parts,
    };
  }

  /** Has every unanswered batch sent again. */
  rewind(): void {
    this.#flying = 0;
  }

  /** Notes that the first so many appends are stored. */
  confirm(made: number): void {
    for (let first = this.#batches[0]; first && first.made <= made; first = this.#batches[0]) {
      this.#batches.shift();
      this.#flying = Math.max(this.#flying - 1, 0);
      this.stored = endOf(first);
      this.confirmed = first.made;
      this.size -= first.size;
      this.onStored?.(first.events.length, first.since);
    }
    this.#answered();
  }

  /** Takes how far the ended token got. A save that an append overtook counts, since that has a later cursor. */
  settle(end: number, saves: number): void {
    const within = (b: Batch) => (b.save > 0 ? b.save <= saves || b.seq < end : b.sent && endOf(b) <= end);
    this.confirm(this.#batches.findLast(within)?.made ?? 0);
    this.giveUp(true);
  }

  /** Drops what is left. Unless the service has said where the token's numbers end, what was sent may be stored. */
  giveUp(settled: boolean): void {
    const lastSent = this.#batches.findLast((batch) => batch.sent);
    if (lastSent && !settled) this.doubted = lastSent.made;
    this.#batches = [];
    this.#flying = this.size = 0;
    this.#answered();
  }
}
