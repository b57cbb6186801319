package io.github.driftproof;

import io.github.driftproof.internal.core.Checks;
import io.github.driftproof.v1.FeedRequest;

/** Says how a {@link Share} is read. It is immutable, and each method returns a changed copy. */
public final class PageOptions {
  final FeedRequest request;
  final boolean ownPosition;

  private PageOptions(FeedRequest.Builder request, boolean ownPosition) {
    this.request = request.build();
    this.ownPosition = ownPosition;
  }

  /**
   * Starts at the group's saved position, and lets the service size the pages to the consumer's
   * pace.
   */
  public static PageOptions defaults() {
    return new PageOptions(FeedRequest.newBuilder(), false);
  }

  /**
   * Starts at a position of your own, for a consumer that stores each page's position in one
   * transaction with the page's effects. An empty one means the share's beginning.
   */
  public static PageOptions after(Cursor position) {
    return new PageOptions(FeedRequest.newBuilder().setPosition(position.coded), true);
  }

  /**
   * Bounds a page. Pages then grow from one event to this size, however long they take. 0 is the
   * default.
   */
  public PageOptions maxEvents(int events) {
    Checks.atLeast(0, events, "the most events in a page");
    return new PageOptions(request.toBuilder().setLimit(events), ownPosition);
  }

  /** Does what {@link FeedOptions#skipTrimmed} does. */
  public PageOptions skipTrimmed() {
    return new PageOptions(request.toBuilder().setSkipTrimmed(true), ownPosition);
  }
}
