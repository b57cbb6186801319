package io.github.driftproof.internal.read;

import io.github.driftproof.Cursor;
import io.github.driftproof.Event;
import io.github.driftproof.FeedPage;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.FeedRequest;
import io.github.driftproof.v1.FeedResponse;
import io.github.driftproof.v1.StreamEvents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeoutException;

/** Yields the pages of the feed, or of a consumer group's share. */
public final class FeedRead implements Pull<FeedPage> {
  private final Pager<FeedResponse> pager;
  private final FeedRequest.Builder request;
  private final boolean follow;
  private double handedAt = Double.NEGATIVE_INFINITY;

  /** The page under way was asked for before the program had handled the last. */
  private boolean early;

  public FeedRead(Doors doors, FeedRequest request, boolean follow) {
    this.request = request.toBuilder();
    this.follow = follow;
    pager = new Pager<>(doors, Rpc.FEED);
  }

  /** Tells the service the consumer's pace, by which it sizes a share's pages. */
  public void notePace(long nanosPerEvent) {
    request.setNsPerEvent(nanosPerEvent);
  }

  @Override
  public FeedPage next(long timeoutNanos) throws InterruptedException, TimeoutException {
    if (pager.isClosed()) {
      return null;
    }
    boolean quick = Loop.now() - handedAt < Pager.QUICK;
    if (!pager.isAsking() || (early && !quick)) {
      early = false;
      ask();
    }
    FeedResponse page = pager.take(timeoutNanos);
    return page == null ? null : moveOn(page, quick);
  }

  private FeedPage moveOn(FeedResponse page, boolean quick) {
    // The program may have appended since an early page was asked for.
    boolean caughtUp = page.getCaughtUp() && !early;
    // No wait may delay the news that the feed has caught up.
    request.setPosition(page.getPosition()).setFromNow(false).setWaitMs(caughtUp ? Rpc.POLL_MS : 0);
    // A share may ask only once it has handled the last page.
    early = quick && !page.getCaughtUp() && request.getGroup().isEmpty();
    if (early) {
      ask();
    } else if (caughtUp && !follow) {
      close();
    }
    handedAt = Loop.now();
    return toPage(page, caughtUp);
  }

  /** Asks for the next page ahead of its use. */
  public void ask() {
    pager.ask(request.build(), request.getWaitMs());
  }

  private static FeedPage toPage(FeedResponse page, boolean caughtUp) {
    List<Event> events = new ArrayList<>();
    for (StreamEvents stream : page.getStreamsList()) {
      stream
          .getEventsList()
          .forEach(event -> events.add(StreamRead.toEvent(stream.getShard(), event, "")));
    }
    List<FeedPage.Missed> missed =
        page.getMissedList().stream()
            .map(each -> new FeedPage.Missed(each.getShard(), each.getBefore()))
            .toList();
    return new FeedPage(
        Collections.unmodifiableList(events),
        missed,
        Cursor.of(page.getPosition().toByteArray()),
        caughtUp,
        Duration.ofMillis(page.getLagMs()));
  }

  @Override
  public void close() {
    pager.close();
  }
}
