package io.github.driftproof;

import java.util.List;

/** What a worker remembers of the events of one block, such as each parcel's last scan. */
public interface InboxState {
  /**
   * Takes the partition's next event, and returns its items. The state and the outcome must depend
   * on the events alone, and an exception must leave the state as it was.
   */
  List<Item> handle(Event event);

  /** Returns the whole state. */
  byte[] snapshot();

  /** Takes what {@link #snapshot} has returned, perhaps in another process. */
  void restore(byte[] snapshot);
}
