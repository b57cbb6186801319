package io.github.driftproof.internal.core;

import com.google.protobuf.ByteString;
import io.github.driftproof.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The client's own copy of an event that it is to store. Only a block's events use {@code shard}.
 */
public record Entry(int shard, ByteString subject, ByteString data) {

  public static Entry of(int shard, Message message, int clusterVersion) {
    return new Entry(
        shard,
        Checks.subject(message.subject(), clusterVersion),
        ByteString.copyFrom(message.data()));
  }

  public static List<Entry> of(List<Message> messages, int clusterVersion) {
    List<Entry> entries = new ArrayList<>(messages.size());
    for (Message message : messages) {
      entries.add(of(0, message, clusterVersion));
    }
    return entries;
  }

  /** Puts events in a request, which has a subject either for each or for none. */
  public static void put(
      List<Entry> entries, Consumer<ByteString> events, Consumer<ByteString> subjects) {
    boolean anySubject = false;
    for (Entry entry : entries) {
      events.accept(entry.data);
      anySubject |= !entry.subject.isEmpty();
    }
    if (anySubject) {
      entries.forEach(entry -> subjects.accept(entry.subject));
    }
  }
}
