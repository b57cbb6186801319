import { Directory } from "./directory.js";
import type { Door, Request, RequestOptions } from "./door.js";
import { NoAnswerError, PostponedError } from "./errors.js";
import type { Renewal } from "./frame-route.js";
import type { SessionUpdate } from "./gen/driftproof/v1/driftproof_pb.js";
import type { Settings } from "./settings.js";
import { Turns } from "./turns.js";
import { jitter, pause } from "./waiting.js";
import { type Kind, Watch } from "./watch.js";

/** The pauses between the tries of a call that fails. */
export const FIRST_PAUSE_MS = 10;
export const LONGEST_PAUSE_MS = 500;
export const POLL_MS = 3000;
/** A call that is postponed for longer asks again meanwhile, since an operator can shorten the wait. */
const LONGEST_POSTPONEMENT_MS = 3000;
/** More at once would keep the renewals from the event loop. Those that wait for news do not count. */
const MOST_READS = 1024;
/** Of those that wait. A door takes 4,096 calls on a connection. */
const MOST_WAITING = 3000;

/** Calls one cluster, at whichever of its doors works. */
export class Doors {
  readonly directory: Directory;
  readonly watch: Watch;
  /** A session was given up, and no large request has been answered since. */
  narrow = false;
  readonly #reads = new Turns(MOST_READS);
  readonly #waiting = new Turns(MOST_WAITING);

  constructor(settings: Settings) {
    this.directory = new Directory(settings);
    this.watch = new Watch(this.directory);
  }

  /** Sends one copy of a request to one door, and tells the watch how that went. */
  ask<T>(door: Door, request: Request<T>, options: RequestOptions): Promise<T> {
    return this.#watched(door, options.traffic ?? "sessions", options.waitMs ?? 0, () => door.ask(request, options));
  }

  /** Does the same for a renewal, which goes on for so long even if the door is left. */
  renew(door: Door, request: Renewal, signal: AbortSignal, outlastMs: number): Promise<SessionUpdate> {
    return this.#watched(door, "renewals", 0, () =>
      door.frames.takesRenewal
        ? door.frames.renew(request, signal, outlastMs)
        : door.ask((service, options) => service.renew(request, options), { signal, outlastMs }),
    );
  }

  async #watched<T>(door: Door, kind: Kind, waitMs: number, call: () => Promise<T>): Promise<T> {
    const began = performance.now();
    const ended = this.watch.expect(door, waitMs);
    try {
      const reply = await call();
      ended(true);
      this.watch.succeeded(door, kind);
      return reply;
    } catch (error) {
      ended(false);
      if (error instanceof NoAnswerError) this.watch.failed(door, kind, Math.min(began + waitMs, performance.now()));
      throw error;
    }
  }

  /** Sends a request, unchanged, until it is answered. Every call of the service is safe to repeat. */
  async call<T>(request: Request<T>, options: RequestOptions = {}): Promise<T> {
    const once = async () => this.ask(await this.watch.door(options.signal), request, options);
    const turns = options.waitMs ? this.#waiting : this.#reads;
    for (let pauseMs = FIRST_PAUSE_MS, told = false; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      try {
        return await (options.traffic === "reads" ? turns.run(once, options.signal) : once());
      } catch (error) {
        options.signal?.throwIfAborted(); // whatever else has gone wrong since
        if (error instanceof PostponedError) {
          const { logger } = this.directory.settings;
          if (!told) logger.warn("driftproof: waiting for a session", { reason: error.message });
          [pauseMs, told] = [LONGEST_PAUSE_MS, true];
          await pause(Math.min(error.ms, LONGEST_POSTPONEMENT_MS), options.signal);
        } else if (!(error instanceof NoAnswerError)) throw error;
      }
      await pause(jitter(pauseMs), options.signal);
    }
  }
}
