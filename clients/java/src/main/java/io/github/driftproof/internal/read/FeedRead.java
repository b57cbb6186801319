package io.github.driftproof.internal.read;

import io.github.driftproof.Cursor;
import io.github.driftproof.Event;
import io.github.driftproof.FeedPage;
import io.github.driftproof.internal.doors.Doors;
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
  private long end; // of the log, as the first page gave it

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
    if (!pager.isAsking()) {
      ask();
    }
    FeedResponse page = pager.take(timeoutNanos);
    return page == null ? null : moveOn(page);
  }

  private FeedPage moveOn(FeedResponse page) {
    boolean caughtUp = page.getCaughtUp();
    // No wait may delay the news that the feed has caught up.
    request.setPosition(page.getPosition()).setFromNow(false).setWaitMs(caughtUp ? Rpc.POLL_MS : 0);
    if (end == 0) {
      end = page.getEnd();
    }
    if (!follow && (caughtUp || (end != 0 && page.getReached() >= end))) {
      close();
    }
    return toPage(page);
  }

  /** Asks for the next page ahead of its use. */
  public void ask() {
    pager.ask(request.build(), request.getWaitMs());
  }

  private static FeedPage toPage(FeedResponse page) {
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
        page.getCaughtUp(),
        Duration.ofMillis(page.getLagMs()));
  }

  @Override
  public void close() {
    pager.close();
  }
}
