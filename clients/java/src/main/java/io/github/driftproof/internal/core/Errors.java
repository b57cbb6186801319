package io.github.driftproof.internal.core;

import io.github.driftproof.AppendException;
import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.LostEventsException;
import io.github.driftproof.TrimmedException;
import io.github.driftproof.v1.Code;
import java.util.Locale;

/** Makes the client's exceptions. */
public final class Errors {
  private Errors() {}

  /** The service has ended a session, as it does when renewals stop, and in a recovery. */
  public static final class SessionEnded extends DriftproofException {
    private static final long serialVersionUID = 1;

    public SessionEnded(String message) {
      super(ErrorCode.LOST, message);
    }
  }

  public static DriftproofException of(ErrorCode code, String format, Object... arguments) {
    return new DriftproofException(code, String.format(Locale.ROOT, format, arguments));
  }

  public static DriftproofException invalid(String format, Object... arguments) {
    return of(ErrorCode.INVALID, format, arguments);
  }

  public static DriftproofException closed() {
    return of(ErrorCode.CLOSED, "the client is closed");
  }

  public static DriftproofException revoked() {
    return of(ErrorCode.LOST, "the service has ended the lease's token");
  }

  public static boolean is(Throwable failure, ErrorCode code) {
    return failure instanceof DriftproofException e && e.code() == code;
  }

  /** Translates the service's refusal. */
  public static DriftproofException from(io.github.driftproof.v1.Error error) {
    String message = error.getMessage();
    return switch (error.getCode()) {
      case CODE_SESSION_ENDED -> new SessionEnded(message);
      case CODE_TRIMMED -> new TrimmedException(message, error.getFirst());
      case CODE_WRONG_CLUSTER ->
          error.getFirst() != 0
              ? new LostEventsException(message, error.getFirst())
              : new DriftproofException(ErrorCode.WRONG_CLUSTER, message);
      default -> new DriftproofException(codeFor(error.getCode()), message);
    };
  }

  private static ErrorCode codeFor(Code code) {
    return switch (code) {
      case CODE_INVALID -> ErrorCode.INVALID;
      case CODE_NOT_FOUND -> ErrorCode.NOT_FOUND;
      case CODE_UNAVAILABLE -> ErrorCode.UNAVAILABLE;
      case CODE_UNAUTHENTICATED -> ErrorCode.UNAUTHENTICATED;
      case CODE_DENIED -> ErrorCode.DENIED;
      case CODE_FENCED -> ErrorCode.LOST;
      case CODE_CONFLICT -> ErrorCode.CONFLICT;
      case CODE_FORGOTTEN -> ErrorCode.FORGOTTEN;
      default -> ErrorCode.OTHER;
    };
  }

  /** Wraps a failure that is not the client's own, which means a bug. */
  public static DriftproofException wrap(Throwable failure) {
    return failure instanceof DriftproofException e
        ? e
        : new DriftproofException(ErrorCode.OTHER, "the client failed: " + failure, failure);
  }

  /**
   * Copies an exception, so that it has the caller's stack. A try-with-resources statement also
   * breaks if its body and its resource throw the same object.
   */
  public static DriftproofException forCaller(Throwable failure) {
    if (failure instanceof AppendException e) {
      return new AppendException(e.shard(), e.token(), e.seq(), e.outcome(), wrap(e.getCause()));
    } else if (failure instanceof TrimmedException e) {
      return new TrimmedException(e.getMessage(), e.first());
    } else if (failure instanceof LostEventsException e) {
      return new LostEventsException(e.getMessage(), e.first());
    }
    DriftproofException e = wrap(failure);
    return new DriftproofException(e.code(), e.getMessage(), e.getCause());
  }
}
