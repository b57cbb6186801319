import { turnIfDue } from "./slices.js";
import { unlessAborted } from "./waiting.js";

/** Runs only so many tasks at once, in the order of their asking. */
export class Turns {
  readonly #waiting = new Map<number, () => void>();
  #asked = 0;
  #admitted: number;

  constructor(most: number) {
    this.#admitted = most;
  }

  async run<T>(task: () => Promise<T>, signal?: AbortSignal): Promise<T> {
    const place = this.#asked++;
    const turn = place < this.#admitted ? undefined : new Promise<void>((go) => this.#waiting.set(place, go));
    try {
      if (turn) await unlessAborted(turn, signal).then(turnIfDue);
      return await task();
    } finally {
      // A task that has given up passes its turn on when that comes.
      void Promise.resolve(turn).then(() => {
        this.#waiting.get(this.#admitted)?.();
        this.#waiting.delete(this.#admitted++);
      });
    }
  }
}
