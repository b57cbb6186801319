package io.github.driftproof;

/** Why a call has failed. */
public enum ErrorCode {
  /** An argument or a setting is malformed, or past a limit. */
  INVALID,
  /** There is no such pool, group or inbox. */
  NOT_FOUND,
  /** An acquire that does not wait found the shard held, or 64 calls already hold or await it. */
  BUSY,
  /** The service has ended the lease: it was revoked, or its session ended. */
  LOST,
  /** The holder has begun to release the lease. */
  RELEASED,
  /**
   * The numbers of an append or a producer hold other bytes. The lease is given up, or the producer
   * stops.
   */
  CONFLICT,
  /**
   * The inbox no longer remembers the producer, and stores nothing more under its id. Go on with a
   * new one.
   */
  FORGOTTEN,
  /** The events asked for were deleted. See {@link TrimmedException}. */
  TRIMMED,
  /** Going on from a {@link Source}'s cursor could skip items. */
  SOURCE_CHANGED,
  /** The key is missing, wrong or revoked. */
  UNAUTHENTICATED,
  /** The key's role or prefix does not allow the call. */
  DENIED,
  /**
   * The doors belong to another cluster, or a position or a mark to a part of the log that a
   * recovery has lost.
   */
  WRONG_CLUSTER,
  /** No door answered while the client connected, or while it closed. */
  UNAVAILABLE,
  /** The client was closed. */
  CLOSED,
  /**
   * A method that cannot throw {@link InterruptedException} was interrupted. The thread's flag is
   * set again.
   */
  INTERRUPTED,
  /** The message says what else has happened. */
  OTHER
}
