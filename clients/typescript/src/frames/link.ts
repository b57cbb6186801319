import { type Credit, HORIZON_MS, SHORT_QUEUE_MS } from "./flow.js";

/** A trip that is so much longer than the shortest has met a loss. */
const TIMEOUT_MS = 200;
const LONGEST_PAUSE_MS = 500;
/** Each trip in a row with no queue takes one more such part of its time off the pause. */
const NARROWING = 24;
/** A delay that outlasts so long a time of pausing, with no loss, belongs to the route. */
const TRIAL_MS = 3000;
/** In so many trials after one with a loss, only a steady delay does. */
const DOUBTED_TRIALS = 6;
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
  #jitter = 0;
  /** The present trial's length, and its trips. */
  #tried = 0;
  #least = Infinity;
  #most = 0;
  #judgedAt = -Infinity;
  #clear = 0;
  #doubts = 0;

  /** Returns an answer's credit with the longer of the two pauses. Only a crowd's door says how long it held it. */
  paced(credit: Credit, held: number, sentAt: number, now: number): Credit {
    if (sentAt - this.#judgedAt >= HORIZON_MS + this.#pause) this.#pause = 0;
    if (held > 0 && sentAt >= this.#judgedAt) this.#judge(Math.max(now - sentAt - held, 0), now);
    if (held === 0 || credit.bytes >= HOT) this.#pause = 0;
    return this.#pause > credit.pauseMs ? { ...credit, pauseMs: this.#pause } : credit;
  }

  #judge(trip: number, now: number): void {
    const passed = Math.min(now - this.#judgedAt, HORIZON_MS);
    this.#distance = Math.min(this.#distance, trip);
    this.#tried += passed;
    this.#least = Math.min(this.#least, trip);
    this.#most = Math.max(this.#most, trip);
    if (this.#tried >= TRIAL_MS && trip - this.#distance - this.#jitter >= SHORT_QUEUE_MS) this.#endTrial();
    const queued = trip - this.#distance - this.#jitter;
    const excess = Math.min(queued, this.#queued) - SHORT_QUEUE_MS;
    if (queued >= TIMEOUT_MS) {
      // A queue before the loss shows that the link is full.
      if (this.#queued > 0 && this.#queued < TIMEOUT_MS) this.#pause += this.#queued;
      this.#widen(2 * Math.max(this.#pause, SHORT_QUEUE_MS));
    } else if (excess > 0) {
      this.#widen(this.#pause + excess);
    } else if (queued < SHORT_QUEUE_MS) {
      this.#clear = Math.min(this.#clear + 1, NARROWING);
      this.#pause = Math.max(this.#pause - (passed * this.#clear) / NARROWING, 0);
    }
    if (this.#pause === 0 && queued < SHORT_QUEUE_MS) this.#beginTrial();
    this.#queued = queued;
    this.#judgedAt = now;
  }

  #endTrial(): void {
    const spread = this.#most - this.#least;
    if (spread < (this.#doubts > 0 ? SHORT_QUEUE_MS / 4 : TIMEOUT_MS)) {
      this.#distance = this.#least;
      this.#jitter = Math.max(this.#jitter, spread);
      this.#pause = 0;
      this.#doubts = 0;
    } else if (this.#doubts > 0) {
      this.#doubts--;
    } else {
      this.#jitter = 0;
      this.#doubts = DOUBTED_TRIALS;
    }
    this.#beginTrial();
  }

  #beginTrial(): void {
    this.#tried = 0;
    this.#least = Infinity;
    this.#most = 0;
  }

  #widen(to: number): void {
    this.#pause = Math.min(to, LONGEST_PAUSE_MS);
    this.#clear = 0;
  }
}
