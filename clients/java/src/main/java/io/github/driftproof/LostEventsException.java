package io.github.driftproof;

/**
 * A reader has had events that a recovery may have lost. Its code is {@link
 * ErrorCode#WRONG_CLUSTER}.
 */
public final class LostEventsException extends DriftproofException {
  private static final long serialVersionUID = 1;

  private final long first;

  /** Makes one. */
  public LostEventsException(String message, long first) {
    super(ErrorCode.WRONG_CLUSTER, message);
    this.first = first;
  }

  /**
   * Returns the first such number. Discard the events from there on, and read them again with no
   * mark.
   */
  public long first() {
    return first;
  }
}
