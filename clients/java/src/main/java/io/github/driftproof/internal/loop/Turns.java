package io.github.driftproof.internal.loop;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lets only so many scopes go on at once, in the order of their asking. Only one begins for each
 * round of the loop, since a renewal takes several rounds, and would wait for them all in each.
 */
public final class Turns {
  private final Map<Scope, Runnable> waiting = new LinkedHashMap<>();
  private int free;
  private boolean awaitsRound;

  public Turns(int most) {
    free = most;
  }

  /** Runs a step in the scope's turn, which lasts until the scope ends. */
  public void take(Scope scope, Runnable step) {
    waiting.put(scope, step);
    scope.onCancel(() -> waiting.remove(scope));
    if (!awaitsRound) {
      beginNext();
    }
  }

  private void beginNext() {
    awaitsRound = false;
    if (free > 0 && !waiting.isEmpty()) {
      Scope next = waiting.keySet().iterator().next();
      free--;
      awaitRound(next.loop());
      next.onCancel(() -> pass(next.loop()));
      next.run(waiting.remove(next));
    }
  }

  private void pass(Loop loop) {
    free++;
    if (!awaitsRound && !waiting.isEmpty()) {
      awaitRound(loop);
    }
  }

  private void awaitRound(Loop loop) {
    awaitsRound = true;
    // Unlike a posted step, a timer waits until the loop has looked at its sockets.
    loop.root().after(0, this::beginNext);
  }
}
