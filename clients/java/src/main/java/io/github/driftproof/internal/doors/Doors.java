package io.github.driftproof.internal.doors;

import com.google.protobuf.MessageLite;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Directory;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.core.Patience;
import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Turns;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.net.Inquiry;
import io.github.driftproof.internal.net.Network;
import io.github.driftproof.internal.net.NoAnswer;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.StatusRequest;
import java.lang.System.Logger.Level;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Calls one cluster, at whichever of its doors works. The service's refusal of a call is the
 * failure of its scope.
 */
public final class Doors {
  static final StatusRequest LIST = StatusRequest.newBuilder().setDoorsOnly(true).build();

  /** A call then asks again, since an operator can shorten the wait. */
  private static final double LONGEST_POSTPONEMENT = 3;

  private static final double DISCOVER_EVERY = 30;

  /** A list that was made during an election may lack something, of which no news will come. */
  private static final double LONGEST_UNLISTED = 300;

  private static final double WIDE_PROBE_PAUSE = 0.5;

  /** More at once would keep the renewals from the loop. Those that wait for news do not count. */
  private static final int MOST_READS = 1024;

  /** Of those that wait. A door takes 4,096 calls on a connection. */
  private static final int MOST_WAITING = 3000;

  private final Network network;
  private final Directory directory;
  private final Watch watch;
  private final Turns reads = new Turns(MOST_READS);
  private final Turns waiting = new Turns(MOST_WAITING);

  /** A session was given up, and no large request has been answered since. */
  private boolean narrow;

  private double listedAt;

  public Doors(Network network) {
    this.network = network;
    directory = network.directory();
    watch = new Watch(network, network.lease());
  }

  public Loop loop() {
    return network.loop();
  }

  public String cluster() {
    return directory.cluster();
  }

  public int version() {
    return directory.version();
  }

  public Patience patience() {
    return watch.patience;
  }

  /** Gives the door to call. If it is dead, that waits for another. */
  public void atDoor(Scope scope, Consumer<Visit> then) {
    watch.atDoor(scope, then);
  }

  /** Sends one copy of a request to one door, and notes how that went. */
  public void ask(
      Scope scope,
      Visit visit,
      Rpc<?> rpc,
      MessageLite request,
      int waitMs,
      Consumer<byte[]> answered,
      Consumer<NoAnswer> unanswered) {
    double due = Loop.now() + waitMs / 1e3;
    Scope attempt = scope.child();
    Runnable arrived = visit.expect(attempt, waitMs / 1e3);
    visit
        .door()
        .ask(
            attempt,
            rpc,
            request,
            reply -> {
              arrived.run();
              attempt.cancel();
              visit.succeeded(rpc.name());
              answered.accept(reply);
            },
            failure -> {
              attempt.cancel();
              if (!(failure instanceof NoAnswer silence)) {
                throw failure;
              }
              if (silence.retryAfter() == 0) {
                visit.failed(rpc.name(), Math.min(due, Loop.now()));
              }
              unanswered.accept(silence);
            });
  }

  /** Sends a request, unchanged, until it is answered. Every call is safe to repeat. */
  public <T> void call(Scope scope, Rpc<T> rpc, MessageLite request, Consumer<T> answered) {
    poll(scope, rpc, request, 0, reply -> answered.accept(rpc.parse(reply)));
  }

  /** Does the same for a request that the service may hold back, and leaves the reply unparsed. */
  public void poll(
      Scope scope, Rpc<?> rpc, MessageLite request, int waitMs, Consumer<byte[]> answered) {
    class Tries {
      final Pauses pauses = new Pauses();
      boolean told;

      void send() {
        Scope turn = scope.child();
        Consumer<byte[]> replied = reply -> turn.finish(() -> answered.accept(reply));
        Consumer<NoAnswer> failed = why -> turn.finish(() -> pause(why));
        Runnable go =
            () -> atDoor(turn, visit -> ask(turn, visit, rpc, request, waitMs, replied, failed));
        if (rpc == Rpc.READ || rpc == Rpc.FEED || rpc == Rpc.DESCRIBE) {
          (waitMs == 0 ? reads : waiting).take(turn, go);
        } else {
          go.run();
        }
      }

      void pause(NoAnswer why) {
        if (why.retryAfter() > 0 && !told) {
          told = true;
          Loop.LOG.log(Level.WARNING, "the service has put off a call: " + why.getMessage());
        }
        scope.after(Math.min(why.retryAfter(), LONGEST_POSTPONEMENT) + pauses.next(), this::send);
      }
    }
    new Tries().send();
  }

  /** Makes a call for one of the program's threads, and waits for it. */
  public <T> T await(Rpc<T> rpc, MessageLite request) throws InterruptedException {
    return Waits.resultOrCancel(
        loop().<T>submit(Loop.DIRECT, (scope, done) -> call(scope, rpc, request, done)));
  }

  public void noteNarrowPath() {
    narrow = true;
  }

  /** Keeps a worker from being dealt shards whose events it could not store. */
  public void awaitWidePath(Scope scope, Runnable then) {
    if (narrow) {
      atDoor(scope, visit -> probeWide(scope, visit, then));
    } else {
      then.run();
    }
  }

  private void probeWide(Scope scope, Visit visit, Runnable then) {
    double began = Loop.now();
    Scope attempt = scope.child();
    visit.expect(attempt, 0);
    visit
        .door()
        .probeWide(
            attempt,
            () -> {
              narrow = false;
              visit.succeeded("wide probe");
              attempt.finish(then);
            },
            failure -> {
              attempt.cancel();
              visit.failed("wide probe", began);
              scope.after(WIDE_PROBE_PAUSE, () -> awaitWidePath(scope, then));
            });
  }

  /** Finds the cluster, checks the key and picks a door, within so many seconds. */
  public void connect(Scope scope, double limit, Runnable then) {
    scope.after(
        limit,
        () ->
            scope.fail(
                Errors.of(
                    ErrorCode.UNAVAILABLE,
                    "no door answered within %.1f s: %s",
                    limit,
                    watch.obstacle)));
    Runnable enter = () -> learn(scope, () -> atDoor(scope, visit -> settle(scope, visit, then)));
    Runnable find = () -> identify(scope, new Pauses(0.2, 2), enter);
    var inquiry = new Inquiry(network, scope, obstacle -> watch.obstacle = obstacle);
    inquiry.start(
        network.access().tls() ? () -> new FirstDoor(watch, scope).choose(inquiry, find) : find);
  }

  private void identify(Scope scope, Pauses pauses, Runnable then) {
    if (!cluster().isEmpty()) {
      then.run();
      return;
    }
    Runnable again = () -> identify(scope, pauses, then);
    new ClusterFinder(
            watch, scope, () -> scope.after(cluster().isEmpty() ? pauses.next() : 0, again))
        .start();
  }

  private void learn(Scope scope, Runnable then) {
    double began = Loop.now();
    call(
        scope,
        Rpc.STATUS,
        LIST,
        status -> {
          listedAt = began;
          Set<String> before = directory.servers();
          directory.learn(status);
          directory.noteHeard(Loop.now());
          network.trust().revoked().learn(status.getRevocations());
          directory.servers().stream()
              .filter(addr -> !before.contains(addr))
              .forEach(network.names()::find);
          then.run();
        });
  }

  private void settle(Scope scope, Visit visit, Runnable then) {
    watch.ranking.settleFor(visit.door().addr(), Loop.now());
    visit.choice.improve(scope, then);
    keepLearning();
  }

  private void keepLearning() {
    // The program's own calls report a refusal.
    Scope round =
        loop()
            .root()
            .child(refusal -> Loop.LOG.log(Level.DEBUG, "the doors were not listed", refusal));
    round.after(
        DISCOVER_EVERY * Pauses.between(0.5, 1),
        () -> {
          keepLearning();
          round.after(DISCOVER_EVERY / 2, round::cancel);
          atDoor(round, visit -> learnIfNeeded(round, visit));
        });
  }

  private void learnIfNeeded(Scope round, Visit visit) {
    boolean known =
        visit.door().hasNoNewsSince(listedAt) && Loop.now() - listedAt < LONGEST_UNLISTED;
    if (!known && (directory.discovers() || network.access().tls())) {
      learn(round, () -> atDoor(round, latest -> improve(round, latest)));
    } else {
      directory.noteHeard(Loop.now());
      visit.door().keepOpen(visit.scope);
      improve(round, visit);
    }
  }

  private void improve(Scope round, Visit visit) {
    // A door that has slowed little by little never makes an answer overdue.
    if (watch.patience.answersAreSlow()) {
      visit.doubt();
    }
    visit.choice.improve(round, round::cancel);
  }
}
