import type { Doors } from "./doors.js";
import { closed, DriftproofError, SessionEndedError } from "./errors.js";
import type { Grant } from "./grant.js";
import { Session } from "./session.js";
import type { Settings } from "./settings.js";
import { unlessAborted } from "./waiting.js";

// This bounds the calls for one name too, since a further one would have no place, and be overtaken.
const MOST_SESSIONS = 64;

/**
 * Keeps the sessions in which a client takes shards by name. The service gives a session one place in each shard's
 * queue, so a second call for a name uses a spare session.
 */
export class Named {
  sessions: Session[] = [];
  readonly #doors: Doors;
  readonly #settings: Settings;
  /** The calls for one name get their places one at a time, and so in order. The first has the turn. */
  readonly #lines = new Map<string, Set<() => void>>();
  #closed = false;

  constructor(doors: Doors, settings: Settings) {
    this.#doors = doors;
    this.#settings = settings;
  }

  stopAcquiring(): void {
    this.#closed = true;
    for (const session of this.sessions) session.holdings.refuse(closed());
  }

  async acquire(shard: string, wait: boolean, signal: AbortSignal | undefined): Promise<Grant> {
    for (;;) {
      try {
        if (wait) return await this.#queue(shard, signal);
        if (this.#lines.has(shard)) {
          throw new DriftproofError("busy", `the shard ${JSON.stringify(shard)} is awaited by this client`);
        }
        return await this.#sessionFor(undefined).holdings.acquire(shard, false, signal);
      } catch (error) {
        signal?.throwIfAborted(); // whatever else has gone wrong since
        if (!(error instanceof SessionEndedError)) throw error;
      }
    }
  }

  async #queue(shard: string, signal: AbortSignal | undefined): Promise<Grant> {
    const line = this.#lines.get(shard) ?? new Set();
    let begin = () => {};
    const turn = new Promise<void>((resolve) => {
      begin = resolve;
    });
    const passTurn = () => {
      if (!line.delete(begin)) return;
      const [first] = line;
      if (first) first();
      else this.#lines.delete(shard);
    };
    this.#lines.set(shard, line.add(begin));
    try {
      if (line.size > 1) await unlessAborted(turn, signal);
      return await this.#sessionFor(shard).holdings.acquire(shard, true, signal, passTurn);
    } finally {
      passTurn();
    }
  }

  /** Returns the first open session that has no claim on the shard. */
  #sessionFor(shard: string | undefined): Session {
    if (this.#closed) throw closed();
    const usable = this.sessions.filter(({ open }) => open);
    const free = usable.find(({ holdings }) => shard === undefined || !holdings.claims(shard));
    if (free) return free;
    if (usable.length >= MOST_SESSIONS) {
      throw new DriftproofError(
        "busy",
        `${MOST_SESSIONS} calls of this client already hold or await the shard ${JSON.stringify(shard)}, which is its ` +
          "limit: let them take turns at a lock of your own, or use more clients",
      );
    }
    const session = new Session(this.#doors, this.#settings);
    if (usable.length > 0) session.closeWhenIdle();
    this.sessions = [...this.sessions.filter(({ finished }) => !finished), session];
    return session;
  }
}
