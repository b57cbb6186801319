package io.github.driftproof;

/** The events asked for were deleted. */
public final class TrimmedException extends DriftproofException {
  private static final long serialVersionUID = 1;

  private final long first;

  /** Makes one. */
  public TrimmedException(String message, long first) {
    super(ErrorCode.TRIMMED, message);
    this.first = first;
  }

  /** Returns the first number that the stream still holds. */
  public long first() {
    return first;
  }
}
