import type { Data, Events } from "./checks.js";

export interface AppendOptions {
  /**
   * Where the next holder resumes, in at most 128 bytes. It is stored with the events, or not at all. Once a stream
   * has a cursor, every append must carry one.
   */
  cursor?: Data | undefined;
}

/** One grant of a shard, and the right to append to its stream. `await using` releases it. */
export interface Lease extends AsyncDisposable {
  /** A pool's shards are named "<pool>/<index>". */
  readonly shard: string;
  /** The shard's number in its pool, or undefined if it was acquired by name. */
  readonly index: number | undefined;
  /** The fencing token. Give it to any other store that must refuse a stale holder. */
  readonly token: number;
  /** The cursor of the last append that was stored before this grant. It is empty if there was none. */
  readonly cursor: Buffer;
  /** The number that the next event is given. */
  readonly next: number;
  /** Whether the lease is held at this instant. The process may pause right after, so only the token is safe. */
  readonly held: boolean;
  /** How long the lease is held without another renewal, or 0 if it is not held. */
  readonly remainingMs: number;
  /** Whether it is time to take no new work: after a recall, a stop, a release or a loss. */
  readonly draining: boolean;
  /** Is aborted once the lease is draining. Pass it to whatever the handler waits for. */
  readonly signal: AbortSignal;

  /** Resolves once the lease is draining. */
  untilDraining(): Promise<void>;

  /**
   * Copies and numbers the events as one atomic append, and resolves with the first number. `flush` gives the outcome.
   *
   * Appends are stored in the order of their calls, and if one is not stored, no later one is. Await each call: it
   * waits only while the lease is suspended or 4 MiB are unanswered. If it rejects, the events took no number.
   * With an empty list of events, it saves the cursor alone.
   */
  send(events: Events, options?: AppendOptions): Promise<number>;

  /** Is like `send`, but resolves once the events are durable. It waits out failovers and suspensions. */
  append(events: Events, options?: AppendOptions): Promise<number>;

  /**
   * Waits for every append so far. It resolves with the next number, or rejects with AppendError, also if a call of
   * `append` was refused because the lease was lost.
   */
  flush(): Promise<number>;

  /** Stops holding, flushes, and gives the shard back. It rejects if an append failed or the lease was lost first. */
  release(): Promise<void>;
}
