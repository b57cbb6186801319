package io.github.driftproof.internal.net;

/** One copy of a request got no verdict. It may have taken effect, and is safe to send again. */
public final class NoAnswer extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean fromDoor;
  private final double retryAfter;

  public NoAnswer(String message) {
    this(message, false, 0);
  }

  NoAnswer(String message, boolean fromDoor, double retryAfter) {
    super(message, null, false, false);
    this.fromDoor = fromDoor;
    this.retryAfter = retryAfter;
  }

  /** Says whether the door itself has said so. */
  public boolean isFromDoor() {
    return fromDoor;
  }

  /**
   * Returns 0, unless the service is well and will take the request after about so many seconds.
   */
  public double retryAfter() {
    return retryAfter;
  }
}
