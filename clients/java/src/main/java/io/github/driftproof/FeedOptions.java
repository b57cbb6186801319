package io.github.driftproof;

import io.github.driftproof.internal.core.Checks;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.v1.FeedRequest;

/**
 * Says which streams a feed yields, and from where. It is immutable, and each method returns a
 * changed copy.
 */
public final class FeedOptions {
  final FeedRequest request;
  final boolean follow;

  private FeedOptions(FeedRequest.Builder request, boolean follow) {
    this.request =
        request.setFromNow(request.getFromNow() && request.getPosition().isEmpty()).build();
    this.follow = follow;
  }

  /** Takes every stream, from the oldest event that is kept. */
  public static FeedOptions all() {
    return prefix("");
  }

  /**
   * Takes the streams under a prefix. "scans" covers "scans" and "scans/7", but not "scans-hr". A
   * prefix that does not end in a letter or digit, such as "dock-", covers every name that starts
   * with it, and so does "scans*".
   */
  public static FeedOptions prefix(String prefix) {
    if (!prefix.isEmpty()) {
      Checks.name(prefix, "prefix");
    }
    return new FeedOptions(FeedRequest.newBuilder().setPrefix(prefix), false);
  }

  /**
   * Resumes after a page of a feed with the same prefix, subject and share. An empty position is
   * none.
   */
  public FeedOptions after(Cursor position) {
    return new FeedOptions(request.toBuilder().setPosition(position.coded), follow);
  }

  /** Starts at the newest event instead of the oldest, if there is no position. */
  public FeedOptions fromNow() {
    return new FeedOptions(request.toBuilder().setFromNow(true), follow);
  }

  /** Leaves out the events that have another subject. An empty one leaves out none. */
  public FeedOptions subject(String subject) {
    return new FeedOptions(request.toBuilder().setSubject(subject), follow);
  }

  /** Takes one part of the streams, counted from 0, out of so many. */
  public FeedOptions share(int index, int shares) {
    if (index < 0 || index >= shares) {
      throw Errors.invalid("there is no share %d of %d: shares count from 0", index, shares);
    }
    return new FeedOptions(request.toBuilder().setPart(index).setParts(shares), follow);
  }

  /** Waits for new events once the feed has caught up. */
  public FeedOptions follow() {
    return new FeedOptions(request.toBuilder(), true);
  }

  /**
   * Lists events that were deleted before the feed reached them in {@link FeedPage#missed}, instead
   * of throwing a {@link TrimmedException}.
   */
  public FeedOptions skipTrimmed() {
    return new FeedOptions(request.toBuilder().setSkipTrimmed(true), follow);
  }

  /**
   * Resumes, as the whole feed, the position of a share that splits the streams as the first
   * release did.
   */
  public FeedOptions blockSplit() {
    return new FeedOptions(request.toBuilder().setBlockSplit(true), follow);
  }
}
