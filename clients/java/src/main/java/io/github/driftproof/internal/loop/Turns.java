package io.github.driftproof.internal.loop;

import java.util.LinkedHashMap;
import java.util.Map;

/** Lets only so many scopes go on at once, in the order of their asking. */
public final class Turns {
  private final Map<Scope, Runnable> waiting = new LinkedHashMap<>();
  private int free;

  public Turns(int most) {
    free = most;
  }

  /** Runs a step in the scope's turn, which lasts until the scope ends. */
  public void take(Scope scope, Runnable step) {
    if (free > 0) {
      free--;
      scope.onCancel(this::pass);
      scope.run(step);
    } else {
      waiting.put(scope, step);
      scope.onCancel(() -> waiting.remove(scope));
    }
  }

  private void pass() {
    if (waiting.isEmpty()) {
      free++;
    } else {
      Scope next = waiting.keySet().iterator().next();
      next.soon(waiting.remove(next));
      next.onCancel(this::pass);
    }
  }
}
