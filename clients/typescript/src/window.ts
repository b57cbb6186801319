import type { Outbox } from "./outbox.js";

const WINDOW_BYTES = 4 << 20;

/**
 * Bounds the memory of a pipeline's unanswered appends. A lease whose storage set has stopped is parked: its appends
 * are counted apart, so that other shards go on.
 *
 * Only a refusal shows which leases a set has, so each of them could fill the window once before it is parked. Once
 * parked appends fill a window of their own, a lease may therefore have more than one append pending only if it was
 * answered in this epoch. Parking such a lease begins the next.
 */
export class Window {
  #size = 0;
  #parked = 0;
  #epoch = 0;

  hasRoom(outbox: Outbox): boolean {
    return this.#size < WINDOW_BYTES && !this.holdsBack(outbox);
  }

  /** Says whether the lease must wait for an answer of its own. */
  holdsBack(outbox: Outbox): boolean {
    return this.#parked >= WINDOW_BYTES && (outbox.parked || (outbox.answeredIn !== this.#epoch && outbox.pending));
  }

  count(outbox: Outbox, size: number): void {
    if (outbox.parked) this.#parked += size;
    else this.#size += size;
  }

  park(outbox: Outbox): void {
    if (outbox.answeredIn === this.#epoch) this.#epoch++;
    this.count(outbox, -outbox.size);
    outbox.parked = true;
    this.count(outbox, outbox.size);
  }

  confirm(outbox: Outbox, made: number): void {
    this.count(outbox, -outbox.size);
    outbox.parked = false;
    outbox.answeredIn = this.#epoch;
    outbox.confirm(made);
    this.count(outbox, outbox.size);
  }
}
