import * as pb from "./gen/driftproof/v1/driftproof_pb.js";

/**
 * Why a call failed.
 *
 * - `invalid`: an argument is malformed or past a limit. `not_found`: there is no such pool or inbox.
 * - `busy`: an acquire that does not wait found the shard held, or 64 calls of the client already hold or await it.
 * - `lost`: the service has ended the lease. `conflict`: another writer has used its numbers. After either, acquire
 *   the shard again and resume from its cursor.
 * - `released`: the holder has released the lease. `draining`, only as the reason of `lease.signal`: it is asked to.
 * - `trimmed`: the events were deleted. Go on from the `TrimmedError`'s `first`, or in a feed set `skipTrimmed`.
 * - `unauthenticated`, `denied`: use another key.
 * - `wrong_cluster`: the doors belong to another cluster, or a position or a mark to a part of the log that a recovery
 *   has lost. A `LostEventsError` says where to read again.
 * - `forgotten`: the inbox no longer remembers the producer, and stores nothing more under its id. Use a new one.
 * - `source_changed`: going on from a source's cursor could skip items. See `resumeSource`.
 * - `unavailable`: no door answered while the client connected, or for a whole lease while it stopped.
 * - `closed`: the client was closed. `other`: the message says what happened.
 */
export type ErrorCode =
  | "invalid"
  | "not_found"
  | "busy"
  | "lost"
  | "released"
  | "draining"
  | "conflict"
  | "trimmed"
  | "unauthenticated"
  | "denied"
  | "wrong_cluster"
  | "forgotten"
  | "source_changed"
  | "unavailable"
  | "closed"
  | "other";

/** The base of this package's errors. */
export class DriftproofError extends Error {
  override readonly name: string = "DriftproofError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** The service has ended the session, as it does when renewals stop, and in a recovery. */
export class SessionEndedError extends DriftproofError {
  constructor(message: string) {
    super("lost", message);
  }
}

/** The events asked for were deleted. */
export class TrimmedError extends DriftproofError {
  override readonly name = "TrimmedError";

  constructor(
    message: string,
    /** The first number that the stream still holds. */
    readonly first: number,
  ) {
    super("trimmed", message);
  }
}

/** A reader has had events that a recovery may have lost. */
export class LostEventsError extends DriftproofError {
  override readonly name = "LostEventsError";

  constructor(
    message: string,
    /** Discard the events from this number on, and read again from it with the mark "any". */
    readonly first: number,
  ) {
    super("wrong_cluster", message);
  }
}

/** An append was not confirmed. `code` says why. */
export class AppendError extends DriftproofError {
  override readonly name = "AppendError";
  readonly shard: string;
  readonly token: number;

  constructor(
    lease: { readonly shard: string; readonly token: number },
    /**
     * "not_stored" says that its events are not in the stream, and never will be. "unknown" says that the service
     * can no longer be asked. Do not make that append again: the next holder's cursor tells.
     */
    readonly outcome: "not_stored" | "unknown",
    /** The lease's first number that is not confirmed, or 0 if the append was refused before it was numbered. */
    readonly seq: number,
    cause: DriftproofError,
  ) {
    const verdict = outcome === "unknown" ? "outcome unknown" : "not stored";
    const subject = `append to ${JSON.stringify(lease.shard)} under token ${lease.token}`;
    super(cause.code, `${subject}: ${verdict}: ${cause.message}`, { cause });
    this.shard = lease.shard;
    this.token = lease.token;
  }
}

/** One copy of a request got no verdict. It may have taken effect, and is safe to send again. */
export class NoAnswerError extends Error {}

/** The service is well, and will take the request after about so long. */
export class PostponedError extends Error {
  constructor(
    message: string,
    readonly ms: number,
  ) {
    super(message);
  }
}

export const invalid = (message: string) => new DriftproofError("invalid", message);
export const closed = () => new DriftproofError("closed", "the client is closed");

const codes: Partial<Record<pb.Code, ErrorCode>> = {
  [pb.Code.INVALID]: "invalid",
  [pb.Code.NOT_FOUND]: "not_found",
  [pb.Code.UNAVAILABLE]: "unavailable",
  [pb.Code.UNAUTHENTICATED]: "unauthenticated",
  [pb.Code.DENIED]: "denied",
  [pb.Code.WRONG_CLUSTER]: "wrong_cluster",
  [pb.Code.FENCED]: "lost",
  [pb.Code.CONFLICT]: "conflict",
  [pb.Code.FORGOTTEN]: "forgotten",
};

/** @internal */
export function fromService(error: pb.Error | undefined): DriftproofError {
  if (!error) return new DriftproofError("other", "the service gave no reason");
  if (error.code === pb.Code.TRIMMED) return new TrimmedError(error.message, Number(error.first));
  if (error.code === pb.Code.WRONG_CLUSTER && error.first) {
    return new LostEventsError(error.message, Number(error.first));
  }
  if (error.code === pb.Code.SESSION_ENDED) return new SessionEndedError(error.message);
  return new DriftproofError(codes[error.code] ?? "other", error.message);
}

/** @internal Says whether the same request may succeed if it is sent again. */
export function isTemporary(code: pb.Code): boolean {
  return code === pb.Code.UNAVAILABLE || code === pb.Code.OUT_OF_ORDER || code === pb.Code.INTERNAL;
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
