package io.github.driftproof;

/** Any failure that the client reports. */
public class DriftproofException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  /** Makes one with no cause. */
  public DriftproofException(ErrorCode code, String message) {
    this(code, message, null);
  }

  /** Makes one with a cause. */
  public DriftproofException(ErrorCode code, String message, Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  /** Says why the call has failed. */
  public ErrorCode code() {
    return code;
  }
}
