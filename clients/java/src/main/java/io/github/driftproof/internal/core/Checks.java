package io.github.driftproof.internal.core;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Refuses arguments that the service would refuse, before they take a number. */
public final class Checks {

  private static final int MAX_NAME_BYTES = 255;
  private static final int MAX_EVENT_BYTES = 1 << 20;
  private static final int MAX_APPEND_BYTES = 4 << 20;
  private static final int MAX_APPEND_EVENTS = 65536;
  private static final int SUBJECTS_SINCE_VERSION = 5;
  private static final int BYTE_ORDER_MARK = 0xFEFF;

  private Checks() {}

  /** Returns a name as UTF-8. */
  public static ByteString name(String name, String what) {
    for (int at = 0; at < name.length(); ) {
      int c = name.codePointAt(at);
      if (Character.isISOControl(c)
          || c == BYTE_ORDER_MARK
          || (c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE)) {
        throw Errors.invalid(
            "the %s holds the invisible character U+%04X after \"%.255s\"",
            what, c, name.substring(0, at));
      }
      at += Character.charCount(c);
    }
    ByteString coded = ByteString.copyFromUtf8(name);
    if (coded.isEmpty() || coded.size() > MAX_NAME_BYTES) {
      throw Errors.invalid(
          "the %s must have 1 to %d bytes, and has %d", what, MAX_NAME_BYTES, coded.size());
    }
    return coded;
  }

  /** Returns a text as UTF-8, which would have a question mark for half of a surrogate pair. */
  public static byte[] text(String text, String what) {
    for (int at = 0; at < text.length(); at++) {
      if (Character.isSurrogate(text.charAt(at)) && text.codePointAt(at++) <= Character.MAX_VALUE) {
        throw Errors.invalid("%s holds half of a surrogate pair, which UTF-8 cannot store", what);
      }
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /** Returns a subject as UTF-8. An empty one means none. */
  public static ByteString subject(String subject, int clusterVersion) {
    if (subject.isEmpty()) {
      return ByteString.EMPTY;
    }
    if (clusterVersion < SUBJECTS_SINCE_VERSION) {
      // An earlier release would drop it in silence.
      throw Errors.invalid(
          "subjects need version 5 of the cluster: finish its upgrade, and connect again");
    }
    return name(subject, "subject");
  }

  /** Returns the size of the events of one call. */
  public static int events(List<Entry> events) {
    long size = 0;
    for (Entry event : events) {
      if (event.data().size() > MAX_EVENT_BYTES) {
        throw Errors.invalid(
            "an event is at most %d bytes, and this one has %d",
            MAX_EVENT_BYTES, event.data().size());
      }
      size += event.data().size() + event.subject().size();
    }
    if (events.size() > MAX_APPEND_EVENTS) {
      throw Errors.invalid(
          "an append has at most %d events, and this one has %d", MAX_APPEND_EVENTS, events.size());
    }
    if (size > MAX_APPEND_BYTES) {
      throw Errors.invalid(
          "an append is at most %d bytes, and this one has %d", MAX_APPEND_BYTES, size);
    }
    return (int) size;
  }

  public static long atLeast(long least, long value, String what) {
    if (value < least) {
      throw Errors.invalid("%s must be at least %d, and is %d", what, least, value);
    }
    return value;
  }
}
