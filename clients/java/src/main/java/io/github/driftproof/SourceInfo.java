package io.github.driftproof;

/**
 * What a source says about one of its partitions.
 *
 * @param history changes when the partition is created again, as a topic's id or a stream's time of
 *     creation does
 * @param origin the number of a new partition's first item: 0 in Kafka, and 1 in JetStream
 * @param first the number of the oldest item that is kept
 * @param end the number of the next item to be written
 * @param copies see {@link #allowingCopies}
 * @param neverReuses see {@link #neverReusing}
 */
public record SourceInfo(
    String history, long origin, long first, long end, boolean copies, boolean neverReuses) {
  /** Describes a partition, with neither allowance. */
  public SourceInfo(String history, long origin, long first, long end) {
    this(history, origin, first, end, false, false);
  }

  /**
   * Lets a worker go on in another history that has the last stored item, such as a restored copy.
   * It is off because it could skip items. Use it only if no writer can repeat an identity. See
   * journal/source-cursors.md.
   */
  public SourceInfo allowingCopies() {
    return new SourceInfo(history, origin, first, end, true, neverReuses);
  }

  /**
   * Lets a worker go on although the last stored item was dropped while none ran. It is off because
   * it could skip items. Use it only if the source never loses an item that it has shown. See
   * journal/source-cursors.md.
   */
  public SourceInfo neverReusing() {
    return new SourceInfo(history, origin, first, end, copies, true);
  }
}
