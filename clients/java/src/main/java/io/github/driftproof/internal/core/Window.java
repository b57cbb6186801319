package io.github.driftproof.internal.core;

/**
 * Bounds the memory of a pipeline's unanswered appends.
 *
 * <p>A lease whose storage set has stopped is parked: its appends are counted apart, so that other
 * shards go on. Only a refusal shows which leases a set has, so each of them could fill the window
 * once before it is parked. Once parked appends fill a window of their own, a lease may therefore
 * have more than one append pending only if it was answered in this round. Parking such a lease
 * begins the next.
 */
public final class Window {
  private static final int BYTES = 4 << 20;

  private long size;
  private long parked;
  private int round;

  public boolean isFull() {
    return size >= BYTES;
  }

  /** Says whether the lease must wait for an answer of its own. */
  public boolean holdsBack(Outbox outbox) {
    return parked >= BYTES && (outbox.parked || (outbox.answeredIn != round && outbox.isPending()));
  }

  public void count(Outbox outbox, long bytes) {
    if (outbox.parked) {
      parked += bytes;
    } else {
      size += bytes;
    }
  }

  public void park(Outbox outbox) {
    if (!outbox.parked && outbox.answeredIn == round) {
      round++;
    }
    count(outbox, -outbox.size());
    outbox.parked = true;
    count(outbox, outbox.size());
  }

  /** Notes that a batch is stored, and so are those before it. */
  public void confirm(Joined batch) {
    Outbox outbox = batch.outbox;
    count(outbox, -outbox.size());
    outbox.parked = false;
    outbox.answeredIn = round;
    outbox.confirm(batch.made);
    count(outbox, outbox.size());
  }
}
