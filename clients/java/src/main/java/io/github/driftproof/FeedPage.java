package io.github.driftproof;

import java.time.Duration;
import java.util.List;

/**
 * One step of a feed. It may hold no events and still move the position.
 *
 * @param events those of one stream come in order, with no gap or repeat, within and across pages
 * @param missed the only exceptions to that
 * @param position is valid on any server: save its bytes once the page's events are handled
 * @param caughtUp whether the page reached every append that was confirmed before it was asked for
 * @param lag how far the position is behind
 */
public record FeedPage(
    List<Event> events, List<Missed> missed, Cursor position, boolean caughtUp, Duration lag) {
  /**
   * Says that a feed passed over deleted or skipped events.
   *
   * @param shard their stream
   * @param before all their numbers are below this
   */
  public record Missed(String shard, long before) {}
}
