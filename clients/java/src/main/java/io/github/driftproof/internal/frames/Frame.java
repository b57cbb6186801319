package io.github.driftproof.internal.frames;

import java.util.zip.CRC32C;

/** The envelope: version u8, type u8, the body's size u32, a checksum u32, all little-endian. */
final class Frame {
  static final int VERSION = 1;
  static final int HEADER = 10;

  static final int HELLO = 1;
  static final int WELCOME = 2;
  static final int ERROR = 3;
  static final int APPENDS = 4;
  static final int ACKS = 5;
  static final int REQUEST = 6;
  static final int REPLY = 7;
  static final int NOTICES = 8;
  static final int PROBE = 9;
  static final int PROBED = 10;
  static final int CREDIT = 11;
  static final int HELD = 12;

  private Frame() {}

  /**
   * Returns the CRC-32C of a body, begun from the frame's type as if that were the sum so far. The
   * JDK's class cannot be given such a sum, so it is first fed four bytes that lead to it.
   */
  static int sum(int type, byte[] bytes, int from, int size) {
    final int polynomial = 0x82f63b78;
    int state = ~type;
    for (int bit = 0; bit < Integer.SIZE; bit++) {
      state = state < 0 ? (state ^ polynomial) << 1 | 1 : state << 1;
    }
    var crc = new CRC32C();
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      crc.update(~state >>> shift);
    }
    crc.update(bytes, from, size);
    return (int) crc.getValue();
  }
}
