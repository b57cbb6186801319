/** Keeps, for a close to report, the failures of events that leases and producers had taken. */
export class Unreported {
  /** From then on it keeps even those that a call reports too. */
  closing = false;
  readonly #failures = new Map<object, unknown>();
  readonly #told = new WeakSet<object>();

  note(of: object, failure: unknown): void {
    if ((this.closing || !this.#told.has(of)) && !this.#failures.has(of)) this.#failures.set(of, failure);
  }

  /** Notes that the program has heard that the lease or producer has failed. */
  told(of: object): void {
    this.#told.add(of);
    if (!this.closing) this.#failures.delete(of);
  }

  throwFirst(): void {
    for (const failure of this.#failures.values()) throw failure;
  }
}
