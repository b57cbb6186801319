package io.github.driftproof.internal.net;

import com.google.protobuf.Parser;
import io.github.driftproof.v1.AppendManyResponse;
import io.github.driftproof.v1.ClusterStatus;
import io.github.driftproof.v1.Done;
import io.github.driftproof.v1.FeedResponse;
import io.github.driftproof.v1.ListPoolsResponse;
import io.github.driftproof.v1.PublishResponse;
import io.github.driftproof.v1.ReadResponse;
import io.github.driftproof.v1.SessionUpdate;
import io.github.driftproof.v1.SettleResponse;

/** A call of the service. Those that carry events are {@code bulk}. */
public record Rpc<T>(String name, Parser<T> reply, boolean bulk) {
  /** A call that waits for news asks the service to hold it this long. */
  public static final int POLL_MS = 3000;

  public static final int MAX_SHARDS = 4096;

  public static final Rpc<SessionUpdate> OPEN_SESSION = ofSession("OpenSession");
  public static final Rpc<SessionUpdate> RENEW = ofSession("Renew");
  public static final Rpc<SessionUpdate> ACQUIRE = ofSession("Acquire");
  public static final Rpc<SessionUpdate> RELEASE = ofSession("Release");
  public static final Rpc<SessionUpdate> JOIN_POOL = ofSession("JoinPool");
  public static final Rpc<SessionUpdate> CHANGES = ofSession("Changes");
  public static final Rpc<Done> CLOSE_SESSION = new Rpc<>("CloseSession", Done.parser(), false);
  public static final Rpc<SettleResponse> SETTLE =
      new Rpc<>("Settle", SettleResponse.parser(), false);
  public static final Rpc<ClusterStatus> STATUS =
      new Rpc<>("Status", ClusterStatus.parser(), false);
  public static final Rpc<io.github.driftproof.v1.ShardInfo> DESCRIBE =
      new Rpc<>("Describe", io.github.driftproof.v1.ShardInfo.parser(), false);
  public static final Rpc<ListPoolsResponse> LIST_POOLS =
      new Rpc<>("ListPools", ListPoolsResponse.parser(), false);
  public static final Rpc<PublishResponse> PUBLISH =
      new Rpc<>("Publish", PublishResponse.parser(), true);
  public static final Rpc<ReadResponse> READ = new Rpc<>("Read", ReadResponse.parser(), true);
  public static final Rpc<ReadResponse> FOLLOW = new Rpc<>("Follow", ReadResponse.parser(), true);
  public static final Rpc<FeedResponse> FEED = new Rpc<>("Feed", FeedResponse.parser(), true);
  public static final Rpc<AppendManyResponse> APPEND_MANY =
      new Rpc<>("AppendMany", AppendManyResponse.parser(), true);
  public static final Rpc<AppendManyResponse> APPEND_STREAM =
      new Rpc<>("AppendStream", AppendManyResponse.parser(), true);

  private static Rpc<SessionUpdate> ofSession(String name) {
    return new Rpc<>(name, SessionUpdate.parser(), false);
  }

  String path() {
    return "/driftproof.v1.Driftproof/" + name;
  }

  public T parse(byte[] bytes) {
    return Wire.parse(reply, bytes);
  }
}
