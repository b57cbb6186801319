package io.github.driftproof.internal.core;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides when a session's renewals say that it is flushing, which gives its recalls another lease
 * time.
 *
 * <p>A lease is held up while it is being released, or while an append from before the last renewal
 * is unanswered, since its handler may be waiting for that. The extension is for all of the
 * session's recalls, so none is asked for while one of them has gone unheeded for a lease time. Nor
 * is one asked for a set that refuses appends.
 */
public final class Recalls {
  /** What this needs to know of a lease. */
  public interface Recalled {
    Outbox outbox();

    /** Counts its appends, with the calls that wait for room. */
    long calls();

    boolean isEnding();
  }

  /** After this many lease times the service waits no longer. */
  private static final double LONGEST_FLUSH = 5;

  private static final class Recall {
    double at;
    double lastHeldUp;
    long callsAtLastRenewal;
  }

  private final double lease;
  private final Map<Recalled, Recall> open = new HashMap<>();

  public Recalls(double lease) {
    this.lease = lease;
  }

  /** Takes a recall that the service has offered to extend. */
  public void add(Recalled recalled, double now) {
    var recall = new Recall();
    recall.at = now;
    recall.lastHeldUp = now;
    recall.callsAtLastRenewal = recalled.calls();
    open.put(recalled, recall);
  }

  public void remove(Recalled recalled) {
    open.remove(recalled);
  }

  /** Decides for one renewal. */
  public boolean flushing(double now) {
    boolean flushing = false;
    boolean unheeded = false;
    for (var each : open.entrySet()) {
      Recalled recalled = each.getKey();
      Recall recall = each.getValue();
      double waited = now - recall.at;
      if (recalled.isEnding()
          || recalled.outbox().confirmed()
              < Math.min(recall.callsAtLastRenewal, recalled.calls())) {
        recall.lastHeldUp = now;
        flushing |= !recalled.outbox().parked;
      }
      recall.callsAtLastRenewal = recalled.calls();
      unheeded |= now - recall.lastHeldUp >= lease || waited >= LONGEST_FLUSH * lease;
    }
    return flushing && !unheeded;
  }
}
