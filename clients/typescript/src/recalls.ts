import type { Grant } from "./grant.js";

// In lease times, after which the service waits no longer.
const LONGEST_FLUSH = 5;

interface Recall {
  readonly at: number;
  /** The last time that the lease was held up, or else `at`. */
  free: number;
  /** How many the lease had taken at the last renewal. */
  calls: number;
}

/**
 * The recalls that the service has offered to extend. A renewal that says "flushing" gives them another lease time.
 *
 * A lease is held up while it is being released, or while an append from before the last renewal is unanswered, since
 * its handler may be waiting for that. The extension is for all of the session's recalls, so none is asked for while
 * one of them has gone unheeded for a lease time. Nor is one asked for a set that refuses appends.
 */
export class Recalls {
  readonly #open = new Map<Grant, Recall>();

  add(grant: Grant): void {
    const at = performance.now();
    this.#open.set(grant, { at, free: at, calls: grant.calls });
  }

  delete(grant: Grant): void {
    this.#open.delete(grant);
  }

  /** Is called once for each renewal. */
  flushing(leaseMs: number): boolean {
    const now = performance.now();
    let flushing = false;
    let unheeded = false;
    for (const [{ outbox, live, calls }, recall] of this.#open) {
      const waitedMs = now - recall.at;
      if (!live || outbox.confirmed < Math.min(recall.calls, calls)) {
        recall.free = now;
        flushing ||= !outbox.parked;
      }
      recall.calls = calls;
      unheeded ||= now - recall.free >= leaseMs || waitedMs >= LONGEST_FLUSH * leaseMs;
    }
    return flushing && !unheeded;
  }
}
