package io.github.driftproof.internal.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Directory;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
import io.github.driftproof.v1.Done;
import io.github.driftproof.v1.RenewRequest;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Calls one door. It has two connections for gRPC, so that renewals never wait behind events, and
 * one for frames. It makes each when that is first needed. A call fails with the service's refusal
 * or a {@link NoAnswer}, and cancelling its scope withdraws it.
 */
public final class Door {
  /** What a probe has found. */
  public enum Health {
    WELL,
    LEADERLESS,
    DEAD
  }

  static final String LEFT = "the client has left the door";
  private static final String HEALTH_CHECK = "/grpc.health.v1.Health/Check";
  private static final byte[] SERVING = {8, 1};
  private static final double LEAST_SPARE_GAP = 1;
  private static final double MOST_SPARE_GAP = 4;
  private static final double LONGEST_REST = 25;

  /** A standby's appends get this long to leave its connection, which then needs no second. */
  private static final double LEAVING_APPENDS = 0.5;

  /** No message has this field. Its size fills at least one packet, even where frames are jumbo. */
  private static final MessageLite WIDE_PROBE =
      UnknownFieldSet.newBuilder()
          .mergeLengthDelimitedField(2047, ByteString.copyFrom(new byte[9 << 10]))
          .build();

  private final Network network;
  private final Supplier<CompletableFuture<List<InetAddress>>> finder;
  private final Loop loop;
  private final Directory directory;
  private final String addr;
  private final FrameRoute frames;
  private final Signal leaving = new Signal();

  /** The calls under way, and whether each may finish after the door is left. */
  private final Map<Exchange, Boolean> calls = new HashMap<>();

  /** These are keyed by whether they carry events. Only the loop's thread changes them. */
  private final Map<Boolean, GrpcConnection> connections = new ConcurrentHashMap<>();

  private final double openedAt = Loop.now();

  /** How long a handshake may last before a spare races it. It is 0 until the door has answered. */
  private double spareGap;

  private double calledAt;
  private double sharedUntil;
  private boolean shared;
  private int bulkCalls;
  private boolean left;
  private long answers;
  private double leaveWithin;
  private boolean leaderIsLate;
  private String fullFor = "";
  private String obstacle = "it has not answered";

  public Door(Network network, String addr, boolean standby) {
    this.network = network;
    this.addr = addr;
    finder = network.names().nextFinder(addr);
    loop = network.loop();
    directory = network.directory();
    sharedUntil = standby ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
    shared = standby;
    frames = new FrameRoute(this, network, finder, sharedUntil);
  }

  public String addr() {
    return addr;
  }

  /** Says why its last call failed. */
  public String obstacle() {
    return addr + ": " + obstacle;
  }

  public long answers() {
    return answers;
  }

  /**
   * Returns 0, unless its latest answer asked its clients to go elsewhere within so many seconds.
   */
  public double leaveWithin() {
    return leaveWithin;
  }

  /** Says whether a load balancer has given its connections to different doors. */
  public boolean isSplit() {
    return Stream.concat(
                connections.values().stream().map(GrpcConnection::reached),
                Stream.of(frames.reached()))
            .filter(Objects::nonNull)
            .distinct()
            .count()
        > 1;
  }

  /**
   * Says whether it had no room for a standby at its latest probe, or for a client that is moving
   * to it.
   */
  public boolean isFull(boolean moving) {
    return moving ? fullFor.equals("all") : !fullFor.isEmpty();
  }

  public boolean isLeft() {
    return left;
  }

  public Signal leaving() {
    return leaving;
  }

  /** Sets when a standby, which carries all on its one connection, makes its other handshakes. */
  public void settleAfter(double seconds) {
    frames.dialBy(Loop.now() + seconds);
    sharedUntil = Math.min(sharedUntil, Loop.now() + seconds + LEAVING_APPENDS);
  }

  /**
   * Says whether the doors, the version and the revocations are as they were at that time. A door
   * greets each connection for frames again when those change.
   */
  public boolean hasNoNewsSince(double time) {
    return frames.hasNoNewsSince(time);
  }

  /**
   * Keeps the door from closing the connection for sessions, if this is called twice a minute. In
   * an overload, renewals must find that open.
   */
  public void keepOpen(Scope scope) {
    if (Loop.now() - calledAt > LONGEST_REST) {
      probe(scope, false, health -> {});
    }
  }

  /** Keeps the next calls from waiting behind events. */
  public void separate() {
    sharedUntil = Double.NEGATIVE_INFINITY;
  }

  /** Opens a stream for appends. It waits for a handshake only if it has no connection to use. */
  public void openAppends(
      Scope scope, AppendStream.Listener listener, Consumer<AppendStream> opened) {
    frames.open(scope, Loop.now() < sharedUntil ? 0 : spareGap(), listener, opened);
  }

  /**
   * Sends one copy of a request. A renewal outlasts a move to another door, since a slow service
   * would otherwise never answer one.
   */
  public void ask(
      Scope scope,
      Rpc<?> rpc,
      MessageLite request,
      Consumer<byte[]> answered,
      Consumer<RuntimeException> failed) {
    if (request instanceof RenewRequest renewal && frames.takesRenewal()) {
      frames.renew(scope, renewal, answered, failed);
    } else {
      new Call(scope, rpc.path(), rpc.bulk(), rpc == Rpc.RENEW, false, answered, failed)
          .sendLast(request);
    }
  }

  /**
   * Runs a step once a session may have changes after this version, or may no longer be told of
   * them. It returns false instead if that is so already, and the caller must then ask for them.
   */
  public boolean awaitNews(Scope scope, long secret, long version, Runnable then) {
    return frames.awaitNews(scope, secret, version, then);
  }

  /** Opens a call that has many replies. */
  public Call stream(
      Scope scope, Rpc<?> rpc, Consumer<byte[]> answered, Consumer<RuntimeException> failed) {
    return new Call(scope, rpc.path(), rpc.bulk(), false, true, answered, failed);
  }

  /**
   * Asks what the door answers by itself, which tells a door that has failed from a service that is
   * slow. In an election all of a door's clients ask, so they do it by frames if nothing else
   * waits.
   */
  public void probe(Scope scope, Consumer<Health> then) {
    if (!calls.isEmpty() || !frames.takesRenewal()) {
      probe(scope, false, then);
      return;
    }
    frames.probe(
        scope,
        health -> {
          if (health == Health.DEAD) {
            probe(scope, false, then);
          } else {
            then.accept(health);
          }
        });
  }

  /** Does the same on the connections for events. */
  public void probeBulk(Scope scope, Consumer<Health> then) {
    if (frames.reached() == null) {
      probe(scope, true, then);
      return;
    }
    frames.probe(
        scope,
        health -> {
          if (health == Health.WELL && bulkCalls > 0) {
            probe(scope, true, then);
          } else {
            then.accept(health);
          }
        });
  }

  private void probe(Scope scope, boolean bulk, Consumer<Health> then) {
    Consumer<byte[]> answered =
        reply ->
            then.accept(
                Arrays.equals(reply, SERVING) && !leaderIsLate ? Health.WELL : Health.LEADERLESS);
    // After a refusal no door is better, and the program's own calls report it.
    Consumer<RuntimeException> failed =
        failure -> then.accept(failure instanceof NoAnswer ? Health.DEAD : Health.WELL);
    new Call(scope, HEALTH_CHECK, bulk, false, false, answered, failed)
        .sendLast(Done.getDefaultInstance());
  }

  /**
   * Finds out whether the connection for events carries a large request. A refusal is an answer
   * too.
   */
  public void probeWide(Scope scope, Runnable carried, Consumer<RuntimeException> failed) {
    ask(
        scope,
        Rpc.APPEND_MANY,
        WIDE_PROBE,
        reply -> carried.run(),
        failure -> {
          if (failure instanceof NoAnswer silence && !silence.isFromDoor()) {
            failed.accept(failure);
          } else {
            carried.run();
          }
        });
  }

  /** Ends its calls, and then its connections. */
  public void leave() {
    if (!left) {
      left = true;
      leaving.fire();
      frames.leave();
      calls.forEach(
          (exchange, outlasts) -> {
            if (!outlasts) {
              loop.io(() -> exchange.end(LEFT));
            }
          });
      closeIfDone();
    }
  }

  private void closeIfDone() {
    if (left && calls.isEmpty()) {
      loop.io(() -> connections.values().forEach(connection -> connection.close(LEFT)));
    }
  }

  /**
   * Says whether a call takes the connection for events, as all do while a standby has only that.
   */
  private boolean laneFor(boolean bulk) {
    if (shared && Loop.now() >= sharedUntil) {
      shared = false;
      if (bulkCalls == 0) {
        // No event is left on it, so renewals can keep it.
        loop.io(
            () ->
                Optional.ofNullable(connections.remove(true))
                    .ifPresent(own -> connections.put(false, own)));
      }
    }
    return bulk || shared;
  }

  private GrpcConnection connection(boolean bulk, double gap) {
    GrpcConnection connection = connections.get(bulk);
    if (connection == null || connection.isSpent()) {
      connection = dial();
      connections.put(bulk, connection);
      if (gap > 0) {
        GrpcConnection slow = connection;
        connection.race(
            gap,
            this::dial,
            spare -> connections.replaceAll((lane, each) -> each == slow ? spare : each));
      }
    }
    return connection;
  }

  /** A single node is more likely to be busy than to have lost a handshake, so it gets longest. */
  private double spareGap() {
    return answers > 0 && directory.namesANode(addr) ? MOST_SPARE_GAP : spareGap;
  }

  private GrpcConnection dial() {
    var connection = new GrpcConnection(network, addr);
    connection.dial(finder.get());
    return connection;
  }

  void noteLeaveWithin(double seconds) {
    leaveWithin = seconds;
  }

  /** Notes a sign that the door works. */
  void noteReply() {
    if (answers++ == 0) {
      // Where the first handshake was slow, the next may be too.
      spareGap = Math.min(LEAST_SPARE_GAP + 2 * (Loop.now() - openedAt), MOST_SPARE_GAP);
    }
  }

  private Http2Headers headersFor(String path) {
    Access access = network.access();
    Http2Headers headers =
        new DefaultHttp2Headers()
            .method("POST")
            .scheme(access.tls() ? "https" : "http")
            .authority(addr)
            .path(path);
    headers.add("content-type", "application/grpc").add("te", "trailers");
    if (!access.key().isEmpty()) {
      headers.add("authorization", "Bearer " + access.key());
    }
    if (!directory.cluster().isEmpty()) {
      headers.add("driftproof-cluster", directory.cluster());
    }
    if (!directory.founding().isEmpty()) {
      headers.add("driftproof-founding", directory.founding());
    }
    return headers;
  }

  private void noteAnswer(Map<String, String> headers) {
    String leaveMs = headers.get("driftproof-leave-ms");
    leaveWithin =
        leaveMs != null && leaveMs.matches("\\d{1,10}") ? Long.parseLong(leaveMs) / 1e3 : 0;
    leaderIsLate = headers.containsKey("driftproof-leader-late");
    fullFor = headers.getOrDefault("driftproof-full", "");
    directory.noteOwn(addr);
    if (isOurs(headers)) {
      directory.noteFounding(headers.getOrDefault("driftproof-founding", directory.founding()));
    }
  }

  private boolean isOurs(Map<String, String> headers) {
    return directory.cluster().equals(headers.get("driftproof-cluster"));
  }

  private RuntimeException verdict(Map<String, String> headers, String why) {
    RuntimeException failure = Wire.failure(headers, why);
    if (!why.equals(LEFT)) {
      obstacle = failure.getMessage();
    }
    if (failure instanceof NoAnswer) {
      directory.forgetStranger(addr);
    } else if (Errors.is(failure, ErrorCode.WRONG_CLUSTER)
        && !isOurs(headers)
        && !directory.noteStranger(addr, Loop.now())) {
      return new NoAnswer(failure.getMessage());
    }
    return failure;
  }

  /** A call that is under way. */
  public final class Call {
    private final Scope scope;
    private final Exchange exchange;
    private final boolean streams;
    private final Consumer<byte[]> answered;
    private final Consumer<RuntimeException> failed;
    private byte[] reply;

    private Call(
        Scope within,
        String path,
        boolean bulk,
        boolean outlasts,
        boolean streams,
        Consumer<byte[]> answered,
        Consumer<RuntimeException> failed) {
      this.streams = streams;
      this.answered = answered;
      this.failed = failed;
      scope = within.child();
      exchange =
          new Exchange(
              loop,
              headersFor(path),
              message -> loop.post(() -> scope.run(() -> replied(message))),
              (headers, why) -> loop.post(() -> scope.finish(() -> ended(headers, why))));
      boolean lane = laneFor(bulk);
      calledAt = lane ? calledAt : Loop.now();
      bulkCalls += bulk ? 1 : 0;
      // No event waits for a standby.
      double gap = lane && sharedUntil < Double.POSITIVE_INFINITY ? spareGap() : 0;
      loop.io(left ? () -> exchange.end(LEFT) : () -> connection(lane, gap).open(exchange));
      calls.put(exchange, outlasts);
      scope.onCancel(
          () -> {
            loop.io(() -> exchange.end("the call was withdrawn"));
            calls.remove(exchange);
            bulkCalls -= bulk ? 1 : 0;
            closeIfDone();
          });
    }

    /** Sends a request, which is built and coded outside the lock. */
    public void send(Supplier<? extends MessageLite> request) {
      loop.io(() -> exchange.send(request, false));
    }

    public void sendLast(MessageLite request) {
      loop.io(() -> exchange.send(() -> request, true));
    }

    private void replied(byte[] message) {
      noteReply();
      if (streams) {
        answered.accept(message);
      } else {
        reply = message;
      }
    }

    private void ended(Map<String, String> headers, String why) {
      if (reply != null && "0".equals(headers.get("grpc-status"))) {
        noteAnswer(headers);
        answered.accept(reply);
      } else {
        failed.accept(verdict(headers, why));
      }
    }
  }
}
