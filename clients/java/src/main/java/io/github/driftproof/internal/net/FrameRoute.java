package io.github.driftproof.internal.net;

import com.google.protobuf.ByteString;
import io.github.driftproof.internal.core.Joined;
import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.frames.Unanswered;
import io.github.driftproof.internal.frames.Welcome;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
import io.github.driftproof.v1.RenewRequest;
import io.github.driftproof.v1.Session;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The way of appends and renewals to one door. They go as frames, which cost the door far less,
 * whenever there is a connection for those, which the first append makes. Otherwise they go over
 * gRPC. That one rule covers a failover, a handshake that hangs, a refusal, and a proxy that passes
 * only HTTP/2.
 */
final class FrameRoute implements FrameConnection.Owner {
  private static final double LONGEST_PAUSE = 600;

  /** A renewal does not go behind appends of a greater cost than this. */
  private static final int LIGHT = 16 << 10;

  private final Door door;
  private final Network network;
  private final Loop loop;
  private final Supplier<CompletableFuture<List<InetAddress>>> finder;
  private final Set<Stream> streams = new LinkedHashSet<>();
  private final Signal changed = new Signal();
  private final Pauses pauses = new Pauses(1, LONGEST_PAUSE);
  private final Signal news = new Signal();
  private FrameConnection connection;
  private FrameRenewals renewals;

  /** This is null until the door has greeted the connection. */
  private Welcome welcome;

  /** One has failed or is late, and the door has not been probed since. */
  private boolean handshakeFailed;

  private double dialFrom;
  private double dialledAt;
  private double greetedAt;

  FrameRoute(
      Door door,
      Network network,
      Supplier<CompletableFuture<List<InetAddress>>> finder,
      double dialFrom) {
    this.door = door;
    this.network = network;
    this.finder = finder;
    this.dialFrom = dialFrom;
    loop = network.loop();
  }

  void dialBy(double time) {
    dialFrom = Math.min(dialFrom, time);
  }

  /** Says which door has the connection, or returns null if none has. */
  String reached() {
    return welcome == null ? null : welcome.door();
  }

  /** See {@link Door#hasNoNewsSince}. */
  boolean hasNoNewsSince(double time) {
    return isOpen() && greetedAt < time;
  }

  /** Opens a stream, once a handshake has ended or has lasted for so many seconds. */
  void open(
      Scope scope, double patience, AppendStream.Listener listener, Consumer<AppendStream> opened) {
    Runnable go = () -> opened.accept(newStream(scope, listener));
    checkAfterFailedHandshake(
        scope,
        listener,
        () -> {
          dialIfDue();
          double wait = dialledAt + patience - Loop.now();
          if (connection == null || welcome != null || wait <= 0) {
            go.run();
            return;
          }
          changed.awaitUpTo(
              scope,
              wait,
              () -> {
                handshakeFailed = !isOpen();
                checkAfterFailedHandshake(scope, listener, go);
              });
        });
  }

  /** The door may be swamped with handshakes, so it gets no other until it has answered a probe. */
  private void checkAfterFailedHandshake(
      Scope scope, AppendStream.Listener listener, Runnable then) {
    if (!handshakeFailed) {
      then.run();
      return;
    }
    door.probe(
        scope,
        health -> {
          if (health == Door.Health.DEAD) {
            listener.broken(new NoAnswer(door.obstacle()));
          } else {
            handshakeFailed = false;
            then.run();
          }
        });
  }

  private AppendStream newStream(Scope scope, AppendStream.Listener listener) {
    if (isOpen()) {
      return new Stream(scope, listener);
    }
    awaitFrames(scope, listener);
    return new GrpcAppends(door, scope, listener, this::isOpen);
  }

  private void awaitFrames(Scope scope, AppendStream.Listener listener) {
    Runnable again =
        () -> {
          dialIfDue();
          awaitFrames(scope, listener);
          listener.changed();
        };
    if (connection == null && !door.isLeft()) {
      changed.awaitUpTo(scope, Math.min(dialFrom - Loop.now(), LONGEST_PAUSE), again);
    } else {
      changed.await(scope, again);
    }
  }

  private void dialIfDue() {
    if (connection == null && !door.isLeft() && Loop.now() >= dialFrom) {
      var made = new FrameConnection(network, door.addr(), this);
      connection = made;
      renewals = new FrameRenewals(made, this::closeIfDone);
      dialledAt = Loop.now();
      loop.io(() -> made.dial(finder.get()));
    }
  }

  /** Probes the door behind the connection, which must have been greeted. */
  void probe(Scope scope, Consumer<Door.Health> then) {
    FrameConnection probed = connection;
    loop.io(() -> probed.probe(health -> scope.soon(() -> then.accept(health))));
  }

  /** Says whether a renewal would be held up neither by events nor by a connection that hangs. */
  boolean takesRenewal() {
    return isOpen()
        && !connection.isSilentSinceRenewal()
        && streams.stream().mapToLong(stream -> stream.cost).sum() <= LIGHT;
  }

  void renew(
      Scope scope,
      RenewRequest request,
      Consumer<byte[]> answered,
      Consumer<RuntimeException> failed) {
    renewals.send(scope, request, answered, failed);
  }

  /** See {@link Door#awaitNews}. */
  boolean awaitNews(Scope scope, long secret, long version, Runnable then) {
    boolean willTell = isOpen() && renewals.willTell(secret, version);
    if (willTell) {
      news.await(scope, then);
    }
    return willTell;
  }

  private boolean isOpen() {
    return welcome != null && !door.isLeft();
  }

  /** Ends the appends. A renewal may still be answered. */
  void leave() {
    loop.post(() -> endStreams(Door.LEFT));
    closeIfDone();
  }

  private void closeIfDone() {
    FrameConnection closed = connection;
    if (door.isLeft() && closed != null && renewals.isEmpty()) {
      loop.io(() -> closed.close(Door.LEFT));
    }
  }

  @Override
  public void welcomed(Welcome latest) {
    welcome = latest;
    greetedAt = Loop.now();
    door.noteLeaveWithin(latest.leaveWithin());
    changed.fire();
    streams.forEach(stream -> stream.told = latest);
    tellEach(stream -> stream.listener.changed());
  }

  @Override
  public void answered() {
    door.noteReply();
    tellEach(Stream::deliver);
  }

  @Override
  public void held() {
    tellEach(stream -> stream.listener.held());
  }

  @Override
  public void replied(long id, byte[] update, io.github.driftproof.v1.Error error) {
    if (error == null) {
      door.noteReply();
      network.directory().noteOwn(door.addr());
    }
    renewals.replied(id, update, error);
  }

  @Override
  public void noticed(long secret, long version) {
    renewals.noticed(secret, version);
    news.fire();
  }

  @Override
  public void ended(FrameConnection.Ending ending, String why) {
    handshakeFailed = ending == FrameConnection.Ending.FAILED && welcome == null;
    connection = null;
    welcome = null;
    if (ending == FrameConnection.Ending.SERVED) {
      pauses.reset();
    } else {
      Loop.LOG.log(Level.DEBUG, () -> "appends to " + door.addr() + " go over gRPC: " + why);
      boolean lasting = ending == FrameConnection.Ending.ONLY_HTTP;
      dialFrom = Loop.now() + (lasting ? Pauses.between(0.5, 1) * LONGEST_PAUSE : pauses.next());
    }
    renewals.fail(why);
    endStreams(why);
  }

  private void endStreams(String why) {
    changed.fire();
    news.fire();
    // What was answered in full still counts.
    tellEach(Stream::deliver);
    tellEach(stream -> stream.scope.finish(() -> stream.listener.broken(new NoAnswer(why))));
  }

  private void tellEach(Consumer<Stream> news) {
    List.copyOf(streams).forEach(stream -> stream.scope.run(() -> news.accept(stream)));
  }

  private final class Stream implements AppendStream {
    private final Scope scope;
    private final Listener listener;
    private final FrameConnection carrier = connection;
    private final Deque<Unanswered.Request> requests = new ArrayDeque<>(2);
    private Welcome told = welcome;
    private long cost;

    Stream(Scope within, Listener listener) {
      this.listener = listener;
      scope = within.child();
      streams.add(this);
      scope.onCancel(() -> streams.remove(this));
    }

    void deliver() {
      while (scope.isActive() && !requests.isEmpty() && requests.element().isAnswered()) {
        Unanswered.Request request = requests.remove();
        cost -= request.cost();
        listener.replied(request.reply(), request.credit());
      }
    }

    @Override
    public void send(Session session, List<Joined> batches) {
      var request = new Unanswered.Request(batches, session.getSecret(), Loop.now());
      requests.add(request);
      cost += request.cost();
      loop.io(() -> carrier.send(request));
    }

    @Override
    public int mostRequests() {
      return Integer.MAX_VALUE;
    }

    @Override
    public int firstCredit() {
      return told.firstCredit();
    }

    @Override
    public Optional<ByteString> slotSets() {
      return Optional.of(told.slotSets());
    }

    @Override
    public boolean isOutdated() {
      return false;
    }
  }
}
