import { pause } from "./waiting.js";

export const FIRST_BACKOFF_MS = 250;
export const LONGEST_BACKOFF_MS = 16_000;

/**
 * Spaces out a client's dials, so that a fleet's handshakes cannot swamp the doors that are left. Each dial triples
 * the pause before the next, unless it ends at once. The rule is that of the Go client.
 */
export class Backoff {
  #pauseMs = 0;
  #dialledAt = 0;
  #takenBack = new AbortController();

  /** Waits until a dial may start, and returns the time. */
  async wait(mostMs: () => number, signal: AbortSignal): Promise<number> {
    if (this.#calm) this.#pauseMs = 0;
    const share = 1 - Math.random() / 4;
    for (;;) {
      signal.throwIfAborted();
      const earlyMs = this.#dialledAt + Math.min(share * this.#pauseMs, mostMs()) - performance.now();
      if (earlyMs <= 0 || this.#takenBack.signal.aborted) break;
      await pause(Math.min(earlyMs, FIRST_BACKOFF_MS), signal, this.#takenBack.signal);
    }
    this.#pauseMs = Math.min(Math.max(3 * this.#pauseMs, FIRST_BACKOFF_MS), LONGEST_BACKOFF_MS);
    this.#takenBack = new AbortController();
    this.#dialledAt = performance.now();
    return this.#dialledAt;
  }

  get #calm(): boolean {
    return performance.now() - this.#dialledAt > 2 * this.#pauseMs + 2000;
  }

  /** The connection has ended. All of that door's clients may dial now, so the next door gets longer to answer. */
  lost(): void {
    if (!this.#calm && this.#pauseMs >= 2 * FIRST_BACKOFF_MS) return;
    [this.#pauseMs, this.#dialledAt] = [2 * FIRST_BACKOFF_MS, performance.now()];
    this.#takenBack.abort();
  }

  /** Takes back the latest dial if it was answered or refused at once. Such a door has time to spare. */
  ended(dialledAt: number): void {
    if (dialledAt !== this.#dialledAt || performance.now() - dialledAt >= FIRST_BACKOFF_MS) return;
    this.#pauseMs /= 3;
    this.#takenBack.abort();
  }
}
