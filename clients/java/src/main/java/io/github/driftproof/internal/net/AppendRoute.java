package io.github.driftproof.internal.net;

import com.google.protobuf.ByteString;
import io.github.driftproof.internal.core.Joined;
import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.frames.Unanswered;
import io.github.driftproof.internal.frames.Welcome;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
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
 * The way of appends to one door. They go as frames, which cost the door far less, whenever there
 * is a connection for those. Otherwise they go over gRPC. That one rule covers a failover, a
 * handshake that hangs, a refusal, and a proxy that passes only HTTP/2.
 */
final class AppendRoute implements FrameConnection.Owner {
  private static final double LONGEST_PAUSE = 600;

  private final Door door;
  private final Network network;
  private final Loop loop;
  private final Supplier<CompletableFuture<List<InetAddress>>> finder;
  private final Set<Stream> streams = new LinkedHashSet<>();
  private final Signal changed = new Signal();
  private final Pauses pauses = new Pauses(1, LONGEST_PAUSE);
  private FrameConnection connection;

  /** This is null until the door has greeted the connection. */
  private Welcome welcome;

  private double dialFrom;
  private double dialledAt;

  AppendRoute(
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

  /** Opens a stream, once a handshake has ended or has lasted for so many seconds. */
  void open(
      Scope scope, double patience, AppendStream.Listener listener, Consumer<AppendStream> opened) {
    dialIfDue();
    double wait = dialledAt + patience - Loop.now();
    if (connection != null && welcome == null && wait > 0) {
      changed.awaitUpTo(scope, wait, () -> opened.accept(newStream(scope, listener)));
    } else {
      opened.accept(newStream(scope, listener));
    }
  }

  private AppendStream newStream(Scope scope, AppendStream.Listener listener) {
    if (welcome != null && !door.isLeft()) {
      return new Stream(scope, listener);
    }
    awaitFrames(scope, listener);
    return new GrpcAppends(door, scope, listener, () -> welcome != null && !door.isLeft());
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
      dialledAt = Loop.now();
      loop.io(() -> made.dial(finder.get()));
    }
  }

  /** Probes the door behind the connection, which must have been greeted. */
  void probe(Scope scope, Consumer<Door.Health> then) {
    FrameConnection probed = connection;
    loop.io(() -> probed.probe(health -> scope.soon(() -> then.accept(health))));
  }

  void close(String why) {
    FrameConnection closed = connection;
    if (closed != null) {
      loop.io(() -> closed.close(why));
    }
  }

  @Override
  public void welcomed(Welcome latest) {
    welcome = latest;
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
  public void ended(FrameConnection.Ending ending, String why) {
    connection = null;
    welcome = null;
    if (ending == FrameConnection.Ending.SERVED) {
      pauses.reset();
    } else {
      Loop.LOG.log(Level.DEBUG, () -> "appends to " + door.addr() + " go over gRPC: " + why);
      boolean lasting = ending == FrameConnection.Ending.ONLY_HTTP;
      dialFrom = Loop.now() + (lasting ? Pauses.between(0.5, 1) * LONGEST_PAUSE : pauses.next());
    }
    changed.fire();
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

    Stream(Scope within, Listener listener) {
      this.listener = listener;
      scope = within.child();
      streams.add(this);
      scope.onCancel(() -> streams.remove(this));
    }

    void deliver() {
      while (scope.isActive() && !requests.isEmpty() && requests.element().isAnswered()) {
        Unanswered.Request request = requests.remove();
        listener.replied(request.reply(), request.credit());
      }
    }

    @Override
    public void send(Session session, List<Joined> batches) {
      var request = new Unanswered.Request(batches, Loop.now());
      requests.add(request);
      loop.io(() -> carrier.send(request, session.getSecret(), Joined.costOf(batches)));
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
