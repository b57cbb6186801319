package io.github.driftproof.internal.loop;

import java.util.LinkedHashSet;
import java.util.Set;

/** Wakes the steps that wait for something to change. They must then look at it again. */
public final class Signal {
  private final Set<Runnable> waiting = new LinkedHashSet<>();

  public void fire() {
    waiting.forEach(Runnable::run);
    waiting.clear();
  }

  /** Runs a step after the next firing. Cancelling the result gives up the wait. */
  public Scope await(Scope scope, Runnable step) {
    Scope wait = scope.child();
    Runnable wake = () -> wait.soon(() -> wait.finish(step));
    waiting.add(wake);
    wait.onCancel(() -> waiting.remove(wake));
    return wait;
  }

  /** Runs a step after the next firing, or after so many seconds if that is sooner. */
  public void awaitUpTo(Scope scope, double seconds, Runnable step) {
    Scope wait = await(scope, step);
    wait.after(seconds, () -> wait.finish(step));
  }
}
