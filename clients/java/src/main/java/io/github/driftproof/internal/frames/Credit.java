package io.github.driftproof.internal.frames;

import java.nio.ByteBuffer;

/**
 * What a door allows in a storage set: the cost that may be unanswered, and the seconds to wait
 * after an answer. The mark stands for the cluster's latest erasure, or is 0.
 */
public record Credit(int set, int bytes, long mark, double pause) {
  static final int MOST = 32 << 20;

  private static final double LONGEST_PAUSE = 1;

  /** A door holds back a stream of gRPC by itself. */
  public static final Credit UNLIMITED = new Credit(0, MOST, 0, 0);

  /** Fields that are 0 may be left off the end. */
  static Credit parse(ByteBuffer body) {
    int set = Byte.toUnsignedInt(body.get());
    int bytes = (int) Math.min(Integer.toUnsignedLong(body.getInt()), MOST);
    if (body.remaining() < Long.BYTES) {
      return new Credit(set, bytes, 0, 0);
    }
    long mark = body.getLong();
    long micros = body.remaining() < Integer.BYTES ? 0 : Integer.toUnsignedLong(body.getInt());
    return new Credit(set, bytes, mark, Math.min(micros / 1e6, LONGEST_PAUSE));
  }
}
