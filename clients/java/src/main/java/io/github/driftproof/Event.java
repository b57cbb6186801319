package io.github.driftproof;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.Objects;

/**
 * A stored event.
 *
 * @param shard the name of its stream
 * @param seq its number in that stream, from 1
 * @param token that of the lease under which it was stored
 * @param time the leader's wall clock, which is only a label and need not grow along the stream
 * @param subject what it is about, or empty
 * @param data its bytes, which are the caller's to keep
 * @param mark names the history that a read took it from, for {@link ReadOptions#after}; it is
 *     empty in a feed
 */
public record Event(
    String shard, long seq, long token, Instant time, String subject, byte[] data, String mark) {
  /** Reads its bytes as UTF-8. */
  public String text() {
    return new String(data, UTF_8);
  }

  /** Returns its subject and its bytes, to be stored elsewhere. */
  public Message message() {
    return new Message(subject, data);
  }

  /** Compares all but the mark, which differs between two reads of one event. */
  @Override
  public boolean equals(Object other) {
    return other instanceof Event that
        && shard.equals(that.shard)
        && seq == that.seq
        && token == that.token
        && time.equals(that.time)
        && message().equals(that.message());
  }

  @Override
  public int hashCode() {
    return Objects.hash(shard, seq, token);
  }

  @Override
  public String toString() {
    return "Event[" + shard + " #" + seq + ", token " + token + ", " + data.length + " bytes]";
  }
}
