package io.github.driftproof.internal.read;

import io.github.driftproof.Event;
import io.github.driftproof.LostEventsException;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.ReadRequest;
import io.github.driftproof.v1.ReadResponse;
import java.time.Instant;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.TimeoutException;

/** Yields one stream's events. */
public final class StreamRead implements Pull<Event> {
  private final Doors doors;
  private final Pager<ReadResponse> pager;
  private final boolean follow;
  private final String shard;
  private final String subject;
  private ReadRequest request;
  private Iterator<io.github.driftproof.v1.Event> events = Collections.emptyIterator();
  private String mark;
  private long since;

  /** A page may stop inside a batch, and the end that it names never does. */
  private long end;

  /** The caller has had no event from this number on. */
  private long had;

  private boolean lastPage;
  private double askedAt;
  private boolean mayPush;
  private volatile Push push;

  public StreamRead(Doors doors, ReadRequest request, boolean follow) {
    this.doors = doors;
    this.request = request;
    this.follow = follow;
    pager = new Pager<>(doors, Rpc.READ);
    shard = request.getShard();
    subject = request.getSubject();
    mark = request.getMark();
    since = request.getSinceUnixMs();
    had = request.getFrom();
  }

  @Override
  public Event next(long timeoutNanos) throws InterruptedException, TimeoutException {
    long left = timeoutNanos;
    while (!pager.isClosed() && (events.hasNext() || !lastPage)) {
      if (!events.hasNext()) {
        long began = System.nanoTime();
        turnPage(left);
        left -= System.nanoTime() - began;
        continue;
      }
      var event = events.next();
      if ((follow || event.getSeq() < end) && (since == 0 || event.getTimeUnixMs() >= since)) {
        since = 0;
        if (subject.isEmpty() || subject.equals(event.getSubject())) {
          had = event.getSeq() + 1;
          return toEvent(shard, event, mark);
        }
      }
    }
    return null;
  }

  static Event toEvent(String shard, io.github.driftproof.v1.Event event, String mark) {
    return new Event(
        shard,
        event.getSeq(),
        event.getToken(),
        Instant.ofEpochMilli(event.getTimeUnixMs()),
        event.getSubject(),
        event.getData().toByteArray(),
        mark);
  }

  private void turnPage(long timeoutNanos) throws InterruptedException, TimeoutException {
    // A read from a time may begin at an event of any subject.
    request = request.toBuilder().setSubject(since == 0 ? subject : "").build();
    if (mayPush && Loop.now() - askedAt < Pager.QUICK && PushedPages.haveRoom()) {
      push = new Push(doors, request.toBuilder().clearWaitMs().build());
    }
    mayPush = false;
    if (push == null && !pager.isAsking()) {
      askedAt = Loop.now();
      pager.ask(request, request.getWaitMs());
    }
    ReadResponse page;
    try {
      page = push == null ? pager.take(timeoutNanos) : push.take(timeoutNanos);
    } catch (LostEventsException lost) {
      goBack(lost);
      return;
    }
    if (page == null) {
      push = null;
    } else {
      open(page);
    }
  }

  /** Reads on from the first lost number if the lost events were all passed over. */
  private void goBack(LostEventsException lost) {
    if (request.getSubject().isEmpty() || lost.first() < had || lost.first() >= request.getFrom()) {
      throw lost;
    }
    request = request.toBuilder().setFrom(lost.first()).build();
    pager.ask(request, request.getWaitMs());
  }

  private void open(ReadResponse page) {
    events = page.getEventsList().iterator();
    String epoch = mark.substring(0, mark.indexOf('-') + 1);
    mark = page.getMark().isEmpty() ? mark : page.getMark();
    if (end == 0 || !mark.startsWith(epoch)) { // in a new epoch, the stream may be shorter
      end = page.getEnd();
    }
    lastPage = !follow && page.getNext() >= end;
    if (lastPage && push != null) {
      push.close();
    }
    mayPush = push == null && events.hasNext() && !request.getStale();
    // The request after a push does not wait, so that it soon shows whether the door has failed.
    int waitMs = push == null && page.getNext() >= page.getEnd() ? Rpc.POLL_MS : 0;
    // A stale server's end may lie before the position that another has reached.
    long from = Math.max(request.getFrom(), page.getNext());
    request =
        request.toBuilder()
            .clearLast()
            .clearSinceUnixMs()
            .setFrom(from)
            .setMark(mark)
            .setWaitMs(waitMs)
            .build();
  }

  @Override
  public void close() {
    pager.close();
    Push running = push;
    if (running != null) {
      running.close();
    }
  }
}
