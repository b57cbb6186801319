package io.github.driftproof.conformance;

import io.github.driftproof.Cursor;
import io.github.driftproof.Message;
import java.util.Base64;
import java.util.List;

/** One line of a driver's input. */
final class Command {
  int id;
  String op;
  String shard;
  boolean wait;
  String cursor;
  String subject = "";
  long sinceMs;
  List<String> events = List.of();
  long from;
  String mark;
  String prefix;
  String position = "";
  boolean own;
  long eventMs;
  long stepMs;
  String pool;
  int items;
  int size;
  int shift;
  long lingerMs;
  long fail;

  List<Message> messages() {
    return events.stream().map(Message::of).toList();
  }

  Cursor decodedPosition() {
    return Cursor.of(Base64.getDecoder().decode(position));
  }
}
