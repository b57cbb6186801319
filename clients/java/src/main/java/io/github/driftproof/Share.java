package io.github.driftproof;

import com.google.protobuf.ByteString;
import io.github.driftproof.internal.read.FeedRead;
import io.github.driftproof.internal.session.Grant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * One grant of a part of a consumer group's streams, for one thread. A stream always belongs to the
 * same share.
 */
public final class Share extends Holding {
  /**
   * Handles one page.
   *
   * @param <E> what it may throw
   */
  @FunctionalInterface
  public interface PageHandler<E extends Exception> {
    /** Returns once the page's effects are durable. */
    void handle(FeedPage page) throws E, InterruptedException;
  }

  private Cursor saved = cursor();

  /** By share, where this consumer began the last read that saved a position. */
  private final Map<Integer, ByteString> savedFrom;

  private Share(Grant grant, Map<Integer, ByteString> savedFrom) {
    super(grant);
    this.savedFrom = savedFrom;
  }

  /** Returns what makes the shares of one consumer. */
  static Function<Grant, Share> ofConsumer() {
    Map<Integer, ByteString> savedFrom = new ConcurrentHashMap<>();
    return grant -> new Share(grant, savedFrom);
  }

  /** Reads the share from the group's saved position, with the default options. */
  public <E extends Exception> void forEachPage(PageHandler<E> handler)
      throws E, InterruptedException {
    forEachPage(PageOptions.defaults(), handler);
  }

  /**
   * Hands the share's events to the handler, page by page, until it is draining. A page begins only
   * while the share is held, and draining does not interrupt one.
   *
   * <p>When the handler returns, the page's position is saved under the token. If it throws, it is
   * not. A page has no events only if it lists missed ones, or brings the news that the share has
   * caught up.
   */
  public <E extends Exception> void forEachPage(PageOptions options, PageHandler<E> handler)
      throws E, InterruptedException {
    var request = options.request.toBuilder().setGroup(grant.change().getPool()).setPart(index());
    if (!options.ownPosition) {
      request.setPosition(saved.coded);
    }
    ByteString start = request.getPosition();
    var feed = new FeedRead(grant.doors(), request.build(), true);
    whenDraining().thenRun(feed::close);
    try (var pages = new Results<>(feed)) {
      boolean toldCaughtUp = false;
      // Each grant goes back to a position of the consumer's own, so to pass empty pages from there
      // is no progress. They are saved once, though, if the group's position is another, since a
      // peek begins at that, and again after a seek.
      boolean progressed = !options.ownPosition || !groupKnows(start);
      // During a suspension, another consumer may have the share.
      for (FeedPage page = pages.next(); page != null && grant.awaitHeld(); page = pages.next()) {
        int events = page.events().size();
        if (events > 0 || !page.missed().isEmpty() || (page.caughtUp() && !toldCaughtUp)) {
          toldCaughtUp = page.caughtUp();
          long began = System.nanoTime();
          handler.handle(page);
          progressed = true;
          if (events > 0) {
            feed.notePace((System.nanoTime() - began) / events + 1);
          }
        }
        // The next page travels while the position is saved, and is handed over only after that.
        feed.ask();
        if (progressed) {
          save(page.position());
          savedFrom.put(index(), start);
        }
      }
    }
  }

  private boolean groupKnows(ByteString start) {
    boolean sought = !saved.coded.isEmpty() && saved.coded.byteAt(0) == (byte) 0xff; // a seek's tag
    return start.equals(saved.coded) || (!sought && start.equals(savedFrom.get(index())));
  }

  private void save(Cursor position) throws InterruptedException {
    grant.append(List::of, position.coded);
    saved = position;
  }
}
