package io.github.driftproof;

import io.github.driftproof.internal.core.Checks;
import java.util.Arrays;
import java.util.Objects;

/**
 * An event to store. The call that takes it copies its bytes.
 *
 * @param subject what it is about, such as a parcel, by which reads can select it: at most 255
 *     bytes with no control characters, or empty for none
 * @param data at most 1 MiB
 */
public record Message(String subject, byte[] data) {
  /** Refuses null. */
  public Message {
    Objects.requireNonNull(subject, "subject");
    Objects.requireNonNull(data, "data");
  }

  /** Returns an event with no subject. */
  public static Message of(byte[] data) {
    return new Message("", data);
  }

  /** Returns an event with this text, as UTF-8, and no subject. */
  public static Message of(String text) {
    return of(Checks.text(text, "an event"));
  }

  /** Returns the same event with a subject. */
  public Message about(String newSubject) {
    return new Message(newSubject, data);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Message that
        && subject.equals(that.subject)
        && Arrays.equals(data, that.data);
  }

  @Override
  public int hashCode() {
    return Objects.hash(subject, Arrays.hashCode(data));
  }

  @Override
  public String toString() {
    return "Message[subject=" + subject + ", " + data.length + " bytes]";
  }
}
