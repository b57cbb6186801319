import { type Credit, HORIZON_MS, SHORT_QUEUE_MS } from "./flow.js";

/** A trip that is so much longer than the shortest has met a loss. */
const TIMEOUT_MS = 200;
const LONGEST_PAUSE_MS = 500;
/** A queue with no loss widens the pause only to so many times its length. */
const GAIN = 4;
/** Each trip in a row with no queue takes one more such part of its time off the pause. */
const NARROWING = 24;
/** The distance may grow by one such part of the time that passes. */
const CREEP = 1000;
/** A sender with so much credit has large packets, which TCP slows. */
const HOT = 256 << 10;

/**
 * The pause that a client in a crowd keeps for its own link, since a door sees only a queue that most clients share.
 * It judges one trip in each round, as the Go package internal/pace does. Times are milliseconds.
 */
export class Link {
  #pause = 0;
  #queued = 0;
  #distance = Infinity;
  #judgedAt = -Infinity;
  #clear = 0;

  /** Returns an answer's credit with the longer of the two pauses. Only a crowd's door says how long it held it. */
  paced(credit: Credit, held: number, sentAt: number, now: number): Credit {
    if (sentAt - this.#judgedAt >= HORIZON_MS + this.#pause) this.#pause = 0;
    if (held > 0 && sentAt >= this.#judgedAt) this.#judge(Math.max(now - sentAt - held, 0), now);
    if (held === 0 || credit.bytes >= HOT) this.#pause = 0;
    return this.#pause > credit.pauseMs ? { ...credit, pauseMs: this.#pause } : credit;
  }

  #judge(trip: number, now: number): void {
    const passed = Math.min(now - this.#judgedAt, HORIZON_MS);
    this.#distance = Math.min(this.#distance + passed / CREEP, trip);
    const queued = trip - this.#distance;
    const excess = Math.min(queued, this.#queued) - SHORT_QUEUE_MS;
    if (queued >= TIMEOUT_MS) {
      this.#widen(2 * Math.max(this.#pause, SHORT_QUEUE_MS));
    } else if (excess > 0) {
      this.#widen(Math.min(this.#pause + excess, GAIN * excess));
    } else if (queued < SHORT_QUEUE_MS) {
      this.#clear = Math.min(this.#clear + 1, NARROWING);
      this.#pause = Math.max(this.#pause - (passed * this.#clear) / NARROWING, 0);
    }
    this.#queued = queued;
    this.#judgedAt = now;
  }

  #widen(to: number): void {
    this.#pause = Math.min(Math.max(this.#pause, to), LONGEST_PAUSE_MS);
    this.#clear = 0;
  }
}
