import { pause } from "./waiting.js";

const SHORTEST_SHUT_MS = 500;
const LONGEST_SHUT_MS = 16_000;
// The gap halves each time that the gate stands open for as long as the gap, and at least this long.
const FADES_MS = 1000;
const TRIPS_TO_WAIT = 8;

const lessUpToAQuarter = (ms: number) => ms * (1 - Math.random() / 4);

/**
 * Spaces out a client's new connections, so that a fleet's handshakes cannot swamp the doors that are left.
 * Each dial shuts the gate for a gap, which doubles. The rule is that of the Go client.
 */
export class Gate {
  #gapMs = 0;
  #shutAt = 0;
  #until = 0;
  #opened = new AbortController();

  /** Waits until a dial may start, and returns the time. */
  async enter(signal: AbortSignal): Promise<number> {
    for (;;) {
      signal.throwIfAborted();
      const earlyMs = this.#until - performance.now();
      if (earlyMs <= 0) break;
      await pause(earlyMs, signal, this.#opened.signal);
    }
    this.#fade();
    // From calm the first two gaps are alike, since whatever silenced one door may have silenced another.
    this.#gapMs = Math.min(Math.max(2 * this.#gapMs, SHORTEST_SHUT_MS / 2), LONGEST_SHUT_MS);
    this.#shutAt = performance.now();
    this.#until = this.#shutAt + lessUpToAQuarter(Math.max(this.#gapMs, SHORTEST_SHUT_MS));
    return this.#shutAt;
  }

  #fade(): void {
    for (let openMs = performance.now() - this.#until; this.#gapMs >= SHORTEST_SHUT_MS / 4; this.#gapMs /= 2) {
      openMs -= Math.max(this.#gapMs, FADES_MS);
      if (openMs < 0) return;
    }
  }

  /** A door that answers promptly has time to spare. Some of the gap stays, to keep clients from trading doors. */
  welcomed(entered: number): void {
    const now = performance.now();
    this.#gapMs = Math.min(this.#gapMs, Math.max(TRIPS_TO_WAIT * (now - entered), 2 * SHORTEST_SHUT_MS));
    this.#until = Math.min(this.#until, now + Math.max(this.#gapMs, SHORTEST_SHUT_MS));
  }

  /** Takes back the latest dial if it failed at once, which costs a door next to nothing. */
  refused(entered: number): void {
    if (entered === this.#shutAt && performance.now() - entered < SHORTEST_SHUT_MS / 2) this.#open(this.#gapMs / 2);
  }

  /** The connection has ended. All of that door's clients dial now, so the next door gets longer to answer. */
  lost(): void {
    this.#fade();
    this.#open(Math.max(this.#gapMs / 2, SHORTEST_SHUT_MS / 2));
  }

  #open(gapMs: number): void {
    this.#gapMs = gapMs;
    this.#until = performance.now();
    this.#opened.abort();
    this.#opened = new AbortController();
  }
}
