package io.github.driftproof.internal.identity;

import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.CloseSessionRequest;
import io.github.driftproof.v1.Done;
import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Ends the sessions of the clients in an identity folder that have died. One that is alive may be
 * dying slowly, so it is watched until its file changes.
 */
public final class Takeover {
  private static final long WAIT_SECONDS = 2;
  private static final double LEAST_PAUSE = 0.1;

  private final Doors doors;
  private final Folder folder;
  private final Scope scope;
  private final double began = Loop.now();

  private Takeover(Doors doors, Folder folder) {
    this.doors = doors;
    this.folder = folder;
    scope = doors.loop().root();
  }

  /** Begins to take over, and waits a short time for the sessions that can be ended at once. */
  public static void start(Doors doors, Identity own) throws InterruptedException {
    var takeover = new Takeover(doors, own.folder());
    Map<String, Folder.Found> found =
        takeover.look(
            own.folder().names().stream().filter(name -> !name.equals(own.name())).toList());
    var ended = new CountDownLatch(1);
    takeover.scope.soon(() -> takeover.act(found, ended::countDown));
    ended.await(WAIT_SECONDS, TimeUnit.SECONDS);
  }

  private Map<String, Folder.Found> look(Collection<String> names) {
    Map<String, Folder.Found> found = new HashMap<>();
    names.forEach(name -> folder.examine(name).ifPresent(file -> found.put(name, file)));
    return found;
  }

  /** Ends all the sessions together, so that none is dealt the shards of another. */
  private void act(Map<String, Folder.Found> found, Runnable then) {
    Map<String, Folder.Found> watched = new HashMap<>(found);
    watched.values().removeIf(file -> file.dead() || !file.namesSessions());
    if (!watched.isEmpty()) {
      scope.after(
          Math.max(LEAST_PAUSE, (Loop.now() - began) / 4),
          () -> doors.loop().help(() -> lookAgain(watched)));
    }
    List<String> dead = found.keySet().stream().filter(name -> found.get(name).dead()).toList();
    Waits.forAll(dead, (name, done) -> end(name, found.get(name).closes(), done), then);
  }

  private void lookAgain(Map<String, Folder.Found> before) {
    Map<String, Folder.Found> found = look(before.keySet());
    found
        .entrySet()
        .removeIf(
            each -> !each.getValue().dead() && !each.getValue().equals(before.get(each.getKey())));
    scope.soon(() -> act(found, () -> {}));
  }

  private void end(String name, List<CloseSessionRequest> closes, Runnable then) {
    var denied = new AtomicBoolean();
    Waits.forAll(
        closes,
        (request, done) -> close(request, denied, done),
        () -> {
          // After a denial, a client with the right key may follow.
          if (!denied.get()) {
            doors.loop().help(() -> folder.remove(name));
          }
          then.run();
        });
  }

  private void close(CloseSessionRequest request, AtomicBoolean denied, Runnable then) {
    doors
        .loop()
        .<Done>submit(
            Loop.DIRECT, (call, done) -> doors.call(call, Rpc.CLOSE_SESSION, request, done))
        .whenComplete(
            (done, refusal) -> {
              if (Errors.is(refusal, ErrorCode.DENIED) || Errors.is(refusal, ErrorCode.CLOSED)) {
                denied.set(true);
              } else if (refusal != null) {
                Loop.LOG.log(
                    Level.WARNING,
                    "a dead worker's session was not ended, so its shards wait for its lease: "
                        + refusal.getMessage());
              }
              then.run();
            });
  }
}
