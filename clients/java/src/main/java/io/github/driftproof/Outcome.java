package io.github.driftproof;

/** What became of an append that was not confirmed. */
public enum Outcome {
  /** No event of the append is in the stream, and none ever will be. */
  NOT_STORED,
  /**
   * The service can no longer be asked. Do not make the append again: the next holder's cursor
   * tells.
   */
  UNKNOWN
}
