/** A clock in milliseconds. */
export type Clock = () => number;

/**
 * Returns a clock that also counts the time for which the machine was asleep. Node has no CLOCK_BOOTTIME, so only a
 * jump of the wall clock shows a sleep. That clock may have been set too, so a jump either way can hide a sleep of any
 * length, and counts for the longest lease. A jump for another reason only costs a renewal.
 */
export function sleepAwareClock(monotonic: Clock = () => performance.now(), wall: Clock = Date.now): Clock {
  const toleranceMs = 5;
  const mostDriftMs = 100; // on some systems the two clocks run at different rates
  const longestLeaseMs = 3_600_000;
  let lead = wall() - monotonic();
  let slept = 0;
  return () => {
    for (;;) {
      const now = monotonic();
      const jump = wall() - now - lead;
      if (Math.abs(jump) <= toleranceMs) return now + slept;
      if (monotonic() - now > toleranceMs) continue; // the process was paused between the two readings
      lead += jump;
      slept += Math.abs(jump) > mostDriftMs ? longestLeaseMs : Math.max(jump, 0);
    }
  };
}

/** When an open or a renewal was sent. */
export interface Sending {
  readonly at: number;
  readonly steps: number;
}

/** Says for how long a session's leases are held. It counts from each request, since a reply can take any time. */
export class Term {
  /** Counts the confirmations that came in time to be of use. */
  extensions = 0;
  readonly #clock: Clock;
  readonly #lapsed: () => void;
  #now: number;
  #deadline: number;
  #steps = 0;
  #suspended = true;

  /** `lapsed` is called when the deadline is found to have passed. */
  constructor(clock: Clock, lapsed: () => void) {
    this.#clock = clock;
    this.#lapsed = lapsed;
    this.#now = this.#deadline = clock();
  }

  remaining(): number {
    const now = this.#clock();
    if (now < this.#now) {
      // After a backward step, nothing says how much time has really passed.
      this.#steps++;
      this.#deadline = now;
    }
    this.#now = now;
    if (now < this.#deadline) return this.#deadline - now;
    if (!this.#suspended) {
      this.#suspended = true;
      this.#lapsed();
    }
    return 0;
  }

  sending(): Sending {
    this.remaining();
    return { at: this.#now, steps: this.#steps };
  }

  confirm(sent: Sending, holdMs: number): void {
    this.remaining();
    if (sent.steps !== this.#steps) return;
    this.#deadline = Math.max(this.#deadline, sent.at + holdMs);
    this.#suspended = this.#deadline <= this.#now;
    if (!this.#suspended) this.extensions++;
  }
}
