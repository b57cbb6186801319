package io.github.driftproof;

import com.google.protobuf.ByteString;
import io.github.driftproof.internal.core.Checks;
import io.github.driftproof.internal.core.Errors;
import java.util.HexFormat;

/**
 * An immutable position in a source or in the feed. One that is stored with an append has at most
 * 128 bytes, and tells the shard's next holder where to go on.
 */
public final class Cursor {
  /** No cursor. */
  public static final Cursor NONE = new Cursor(ByteString.EMPTY);

  final ByteString coded;

  private Cursor(ByteString coded) {
    this.coded = coded;
  }

  /** Returns a cursor with a copy of these bytes. */
  public static Cursor of(byte[] bytes) {
    return new Cursor(ByteString.copyFrom(bytes));
  }

  /** Returns a cursor with this text, as UTF-8. */
  public static Cursor of(String text) {
    return of(Checks.text(text, "a cursor"));
  }

  /** Returns a cursor with this number, in decimal. */
  public static Cursor of(long number) {
    return of(Long.toString(number));
  }

  /** Says whether it is {@link #NONE}. */
  public boolean isEmpty() {
    return coded.isEmpty();
  }

  /** Returns a copy of its bytes. */
  public byte[] bytes() {
    return coded.toByteArray();
  }

  /** Reads it as UTF-8. A position in the feed is not text, so keep that as {@link #bytes}. */
  public String text() {
    if (!coded.isValidUtf8()) {
      throw Errors.invalid("the cursor %s is not text", this);
    }
    return coded.toStringUtf8();
  }

  /** Reads it as a decimal number, which is 0 if it is empty. */
  public long number() {
    try {
      return isEmpty() ? 0 : Long.parseLong(coded.toStringUtf8().strip());
    } catch (NumberFormatException other) {
      throw Errors.invalid("the cursor \"%s\" is not a number", this);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Cursor cursor && coded.equals(cursor.coded);
  }

  @Override
  public int hashCode() {
    return coded.hashCode();
  }

  /** Shows it to people: as it is if it is printable ASCII, and otherwise in hexadecimal. */
  @Override
  public String toString() {
    String text = coded.toStringUtf8();
    return text.matches("[ -~]*") ? text : "0x" + HexFormat.of().formatHex(bytes());
  }
}
