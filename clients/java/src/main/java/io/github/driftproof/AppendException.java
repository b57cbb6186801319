package io.github.driftproof;

import java.util.Locale;

/** An append was not confirmed. Its code is that of its cause, such as {@link ErrorCode#LOST}. */
public final class AppendException extends DriftproofException {
  private static final long serialVersionUID = 1;

  private final String shard;
  private final long token;
  private final long seq;
  private final Outcome outcome;

  /** Makes one. */
  public AppendException(
      String shard, long token, long seq, Outcome outcome, DriftproofException cause) {
    super(
        cause.code(),
        String.format(
            Locale.ROOT,
            "append to \"%s\" under token %d: %s: %s",
            shard,
            token,
            outcome == Outcome.UNKNOWN ? "outcome unknown" : "not stored",
            cause.getMessage()),
        cause);
    this.shard = shard;
    this.token = token;
    this.seq = seq;
    this.outcome = outcome;
  }

  /** Returns the name of the shard, block or share. */
  public String shard() {
    return shard;
  }

  /** Returns the lease's token. */
  public long token() {
    return token;
  }

  /**
   * Returns the first number that is not confirmed, so every earlier append under the lease is
   * stored. It is 0 if the append was refused before it was given a number.
   */
  public long seq() {
    return seq;
  }

  /** Says what became of the append. */
  public Outcome outcome() {
    return outcome;
  }
}
