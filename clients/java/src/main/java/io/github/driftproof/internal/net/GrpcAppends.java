package io.github.driftproof.internal.net;

import com.google.protobuf.ByteString;
import io.github.driftproof.internal.core.Joined;
import io.github.driftproof.internal.frames.Credit;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.v1.AppendManyRequest;
import io.github.driftproof.v1.Session;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Sends appends over gRPC, for as long as there is no connection for frames. */
final class GrpcAppends implements AppendStream {
  /** A request costs the door much, so further appends gather behind these. */
  private static final int REQUESTS_IN_FLIGHT = 4;

  private final Door.Call call;
  private final BooleanSupplier hasFrames;

  GrpcAppends(Door door, Scope scope, Listener listener, BooleanSupplier hasFrames) {
    this.hasFrames = hasFrames;
    call =
        door.stream(
            scope,
            Rpc.APPEND_STREAM,
            reply -> listener.replied(Rpc.APPEND_STREAM.parse(reply), Credit.UNLIMITED),
            listener::broken);
  }

  @Override
  public void send(Session session, List<Joined> batches) {
    call.send(
        () -> {
          var request = AppendManyRequest.newBuilder().setSession(session);
          batches.forEach(batch -> request.addBatches(batch.toMessage()));
          return request.build();
        });
  }

  @Override
  public int mostRequests() {
    return REQUESTS_IN_FLIGHT;
  }

  @Override
  public int firstCredit() {
    return Credit.UNLIMITED.bytes();
  }

  @Override
  public Optional<ByteString> slotSets() {
    return Optional.empty();
  }

  @Override
  public boolean isOutdated() {
    return hasFrames.getAsBoolean();
  }
}
