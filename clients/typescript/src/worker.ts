import type { Takes } from "./commands.js";
import type { Doors } from "./doors.js";
import { DriftproofError, SessionEndedError } from "./errors.js";
import type { Grant } from "./grant.js";
import type { Lease } from "./lease.js";
import { Session, shutDown } from "./session.js";
import type { Settings } from "./settings.js";
import { turn } from "./slices.js";
import { jitter, pause, within } from "./waiting.js";

/** Works on one shard. It should return soon after its lease is draining. */
export type Handler = (lease: Lease) => Promise<unknown>;

const FIRST_DELAY_MS = 100;
const LONGEST_DELAY_MS = 30_000;
// A handler that ran this long was not failing, however it ended.
const HEALTHY_RUN_MS = 60_000;

/** Returns a signal for `Client.work` that SIGINT or SIGTERM aborts. A second one ends the process. */
export function shutdownSignal(): AbortSignal {
  const controller = new AbortController();
  const stop = () => {
    process.off("SIGINT", stop).off("SIGTERM", stop);
    controller.abort();
  };
  process.on("SIGINT", stop).on("SIGTERM", stop);
  return controller.signal;
}

/** @internal Runs a handler for each shard that a pool deals. */
export class Worker {
  /** Settles once the shards are handed on. A handler that is still running may be waiting for the client's close. */
  readonly handedOn: Promise<void>;
  /** Settles in the same way once the handlers have returned too. */
  readonly done: Promise<void>;
  readonly #settings: Settings;
  readonly #handler: (grant: Grant) => Promise<unknown>;
  readonly #running = new Set<Promise<void>>();
  /** For each shard whose last handler here returned early: its token, the delay, and when it returned. */
  readonly #delays = new Map<string, { token: number; ms: number; since: number }>();
  #stopping = false;
  #wake: (() => void) | undefined;
  #drain: (() => void) | undefined;

  constructor(
    doors: Doors,
    settings: Settings,
    pool: string,
    takes: Takes,
    handler: (grant: Grant) => Promise<unknown>,
  ) {
    this.#settings = settings;
    this.#handler = handler;
    this.handedOn = this.#run(doors, pool, takes);
    this.done = this.handedOn.finally(() => Promise.all(this.#running));
  }

  /** Drains at once, so that no handler learns of the stop in another way first. */
  stop(): void {
    if (this.#stopping) return;
    this.#stopping = true;
    this.#drain?.();
    this.#wake?.();
  }

  async #run(doors: Doors, pool: string, takes: Takes): Promise<void> {
    let sessions: Session[] = [];
    let session: Session;
    let retirement: DriftproofError | undefined;
    this.#drain = () => {
      // It leaves before any release, so that no shard that is handed on comes back.
      session.holdings.commands.open("leave", pool).takes = takes;
      for (const grant of session.holdings.grants()) grant.drain();
    };
    do {
      session = new Session(doors, this.#settings, (grant) => this.#start(grant));
      sessions = [...sessions.filter(({ finished }) => !finished), session];
      session.holdings.onRetired = (why) => {
        retirement = why;
        this.stop();
      };
      session.holdings.commands.open("join", pool).takes = takes;
      await new Promise<void>((wake) => {
        this.#wake = wake;
        session.ended.then(wake);
      });
      if (!(session.error instanceof SessionEndedError)) break;
      this.#settings.logger.warn("driftproof: the session has ended, and its leases are lost", { pool });
    } while (!this.#stopping);

    this.stop();
    await shutDown(sessions, this.#settings.leaseMs, this.#awaitHandlers(session));
    if (session.error && session.error.code !== "closed" && session.error.code !== "lost") throw session.error;
    if (retirement) throw retirement;
  }

  /** A handler that is stuck gives up its shard after a lease time, as it would after a recall. */
  async #awaitHandlers(session: Session): Promise<void> {
    const { leaseMs, logger } = this.#settings;
    await within(leaseMs, Promise.all(this.#running));
    for (const grant of session.holdings.grants().filter(({ live }) => live)) {
      const { shard, token } = grant;
      logger.warn("driftproof: a handler has not returned within a lease time, so its shard is released", {
        shard,
        token,
      });
      grant.startRelease();
    }
  }

  #start(grant: Grant): void {
    if (this.#stopping) {
      grant.startRelease();
      return;
    }
    const running = this.#handle(grant).finally(() => this.#running.delete(running));
    this.#running.add(running);
  }

  async #handle(grant: Grant): Promise<void> {
    const { shard, token } = grant;
    const failed = this.#delays.get(shard);
    const delay = failed?.token === token - 1 ? failed.ms : 0; // or else another worker has had the shard since
    // The pool's own delay is a part of it.
    const waitMs = (failed?.since ?? 0) + jitter(delay) - performance.now();
    if (waitMs > 0) await pause(waitMs, grant.signal);
    await turn(); // which also lets the session apply the rest of its changes
    const began = performance.now();
    try {
      if (!grant.draining) await this.#handler(grant);
    } catch (error) {
      this.#report(grant, error);
    }
    const since = performance.now();
    const ms = Math.min(Math.max(since - began >= HEALTHY_RUN_MS ? 0 : 2 * delay, FIRST_DELAY_MS), LONGEST_DELAY_MS);
    if (isHandOver(grant.drainReason)) this.#delays.delete(shard);
    else this.#delays.set(shard, { token, ms, since });
    grant.startRelease();
    await grant.flush().catch((error: unknown) => this.#report(grant, error));
  }

  #report(grant: Grant, error: unknown): void {
    // Node's own functions wrap the reason of an aborted signal.
    const cause = error instanceof Error && error.name === "AbortError" ? error.cause : error;
    if (grant.draining && isHandOver(cause)) return;
    this.#settings.logger.warn("driftproof: a handler failed", { shard: grant.shard, token: grant.token, error });
  }
}

function isHandOver(reason: unknown): boolean {
  return reason instanceof DriftproofError && (reason.code === "draining" || reason.code === "lost");
}
