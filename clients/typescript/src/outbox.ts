/** What an event counts for besides its bytes. With it, a joined batch is within both limits on an append. */
export const EVENT_COST = 16;
const JOINED_BYTES = 256 << 10;

export interface Batch {
  readonly seq: number;
  readonly events: Uint8Array[];
  cursor: Uint8Array;
  size: number;
  /** Once it is sent, a batch is bound to its numbers and never changes. */
  sent: boolean;
}

export const endOf = (batch: Batch) => batch.seq + batch.events.length;

/** The appends of one lease that have no outcome yet. */
export class Outbox {
  /** The numbers below `stored` are known to be stored, and those from there up to `next` are given to events. */
  stored: number;
  next: number;
  /** The numbers from `stored` up to this were given up, and may be stored all the same. */
  doubtEnd = 0;
  size = 0;
  #batches: Batch[] = [];
  /** How many of the batches are on the current stream. */
  #flying = 0;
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

  /** Joins appends that gather before the next request into one batch, which costs far less than one each. */
  add(events: Uint8Array[], cursor: Uint8Array, size: number): void {
    const last = this.#batches.at(-1);
    if (last && !last.sent && last.size + size <= JOINED_BYTES) {
      for (const event of events) last.events.push(event);
      last.cursor = cursor;
      last.size += size;
    } else {
      this.#batches.push({ seq: this.next, events, cursor, size, sent: false });
    }
    this.next += events.length;
    this.size += size;
  }

  get sendable(): boolean {
    return this.#flying < this.#batches.length;
  }

  /** Returns the next batch to send. */
  take(): Batch | undefined {
    const batch = this.#batches[this.#flying];
    if (batch) {
      batch.sent = true;
      this.#flying++;
    }
    return batch;
  }

  /** Has every unanswered batch sent again. */
  rewind(): void {
    this.#flying = 0;
  }

  /** Notes that the numbers below `end` are stored. */
  confirm(end: number): void {
    for (let first = this.#batches[0]; first?.sent && endOf(first) <= end; first = this.#batches[0]) {
      this.#batches.shift();
      this.#flying = Math.max(this.#flying - 1, 0);
      this.stored = endOf(first);
      this.size -= first.size;
    }
    this.#answered();
  }

  /** Drops what is left. Unless the service has said where the token's numbers end, what was sent may be stored. */
  giveUp(settled: boolean): void {
    const lastSent = this.#batches.findLast((batch) => batch.sent);
    if (lastSent && !settled) this.doubtEnd = endOf(lastSent);
    this.#batches = [];
    this.#flying = this.size = 0;
    this.#answered();
  }
}
