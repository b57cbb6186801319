/** What a door allows in a storage set. */
export interface Credit {
  readonly set: number;
  /** The cost that may be unanswered. */
  readonly bytes: number;
  /** Stands for the cluster's latest erasure, or is 0. */
  readonly mark: bigint;
  /** How long to wait after an answer. */
  readonly pauseMs: number;
}

/** A door holds back a stream of gRPC by itself. No door gives more. */
export const UNLIMITED: Credit = { set: 0, bytes: 32 << 20, mark: 0n, pauseMs: 0 };

/** What a door has said no longer holds once the client has been idle for this long. */
export const HORIZON_MS = 1500;
/** An answer is overdue once it has taken this much longer than distance explains. */
export const SHORT_QUEUE_MS = 20;
/** Behind so much, waiting for an overdue answer would only empty the pipeline. */
const LARGE_FLIGHT = 64 << 10;
const LEAST_AFTER_REFUSAL_MS = 8;

/**
 * Says how much may be sent to one storage set, and when. It obeys the credit and the pause of the door's latest
 * answer, as the Go package internal/pace does. Sizes are costs, and times are milliseconds.
 */
export class Flow {
  /** That for a batch that is sent for the first time. */
  mark = 0n;
  #told: Credit | undefined;
  #unanswered = 0;
  /** When the latest answer came, or a request was sent while none was unanswered. */
  #movedAt = 0;
  #resumeAt = 0;

  /** Returns what is left of the pause. */
  rest(now: number): number {
    return Math.max(this.#resumeAt - now, 0);
  }

  /**
   * Returns what may go now, in one write, whose last batch may pass it. Behind an overdue answer appends gather, since
   * a door's word comes too late for a sudden overload. The distance is the time of the quickest renewal.
   */
  room(firstCredit: number, distance: number, now: number): number {
    const unanswered = this.#unanswered;
    if (unanswered === 0 && now - Math.max(this.#movedAt, this.#resumeAt) >= HORIZON_MS) this.#told = undefined;
    const credit = this.#told?.bytes ?? firstCredit;
    if (unanswered === 0) return this.rest(now) > 0 ? 0 : Math.max(credit, 1);
    const overdue = unanswered < LARGE_FLIGHT && now - this.#movedAt >= 2 * distance + SHORT_QUEUE_MS;
    return overdue || this.#told?.pauseMs ? 0 : Math.max(credit - unanswered, 0);
  }

  sent(cost: number, now: number): void {
    if (this.#unanswered === 0) this.#movedAt = now;
    this.#unanswered += cost;
  }

  answered(cost: number, latest: Credit, now: number): void {
    this.#unanswered -= cost;
    this.#told = latest;
    this.mark = latest.mark;
    this.#movedAt = now;
    this.#resumeAt = now + latest.pauseMs;
  }

  /** Returns how long to wait before sending again what was refused, or 0 if no door has said. */
  afterRefusal(now: number): number {
    return !this.#told || this.#told === UNLIMITED ? 0 : Math.max(this.rest(now), LEAST_AFTER_REFUSAL_MS);
  }
}
