import { DriftproofError } from "./errors.js";

/** Keeps, for a close to report, the failures of events that leases and producers had taken. */
export class Unreported {
  /** From then on it keeps even those that a call reports too. */
  closing = false;
  readonly #failures = new Map<object, unknown>();
  readonly #told = new WeakSet<object>();
  readonly #repeating = new Map<object, string>();

  note(of: object, failure: unknown): void {
    this.#repeating.delete(of);
    if ((this.closing || !this.#told.has(of)) && !this.#failures.has(of)) this.#failures.set(of, failure);
  }

  /** Notes that the program has heard that the lease or producer has failed. */
  told(of: object): void {
    this.#told.add(of);
    if (!this.closing) this.#failures.delete(of);
  }

  /** Notes whether a producer has sent repeats which the inbox has yet to compare. */
  noteRepeats(producer: { id: string }, pending: boolean): void {
    if (pending) this.#repeating.set(producer, producer.id);
    else this.#repeating.delete(producer);
  }

  throwFirst(): void {
    for (const failure of this.#failures.values()) throw failure;
    for (const id of this.#repeating.values()) throw uncompared(id);
  }
}

export function uncompared(producer: string): DriftproofError {
  return new DriftproofError(
    "conflict",
    `the producer ${JSON.stringify(producer)} has not reached the last event that its id has published, so its ` +
      "events were not compared: send them all before you wait, or resume. If they are other events, they are not " +
      "stored, and need a new id",
  );
}
