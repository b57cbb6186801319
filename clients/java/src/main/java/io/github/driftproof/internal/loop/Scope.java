package io.github.driftproof.internal.loop;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Steps that are cancelled together. None runs after that. Every method needs the loop's lock. */
public final class Scope {
  private final Loop loop;
  private final Consumer<RuntimeException> onFailure;
  private final Set<Runnable> cleanups = new LinkedHashSet<>();
  private boolean cancelled;

  Scope(Loop loop, Consumer<RuntimeException> onFailure) {
    this.loop = loop;
    this.onFailure = onFailure;
  }

  public Loop loop() {
    return loop;
  }

  public boolean isActive() {
    return !cancelled;
  }

  /** Returns a scope that ends with this one at the latest, and reports failures as it does. */
  public Scope child() {
    return child(onFailure);
  }

  /** Returns such a scope that handles its own failures. */
  public Scope child(Consumer<RuntimeException> handler) {
    var child = new Scope(loop, handler);
    Runnable link = child::cancel;
    child.onCancel(() -> cleanups.remove(link));
    onCancel(link);
    return child;
  }

  public void onCancel(Runnable cleanup) {
    if (cancelled) {
      cleanup.run();
    } else {
      cleanups.add(cleanup);
    }
  }

  public void cancel() {
    if (!cancelled) {
      cancelled = true;
      List<Runnable> due = List.copyOf(cleanups);
      cleanups.clear();
      due.forEach(Runnable::run);
    }
  }

  public void fail(RuntimeException failure) {
    if (!cancelled) {
      onFailure.accept(failure);
    }
  }

  /** Runs a step now. What it throws is the scope's failure. */
  public void run(Runnable step) {
    if (!cancelled) {
      try {
        step.run();
      } catch (RuntimeException failure) {
        onFailure.accept(failure);
      } catch (Error failure) {
        // It may have left any state half changed, so that even the scope's failure could get lost.
        loop.breaker().trip(failure);
      }
    }
  }

  /** Runs a step on the loop, once the present one has returned. */
  public void soon(Runnable step) {
    loop.post(() -> run(step));
  }

  /** Runs a step after so many seconds. */
  public void after(double seconds, Runnable step) {
    if (!cancelled) {
      Scope wait = child();
      Runnable fire = () -> wait.finish(step);
      Future<?> timer = loop.schedule(seconds, () -> loop.locked(fire));
      wait.onCancel(() -> timer.cancel(false));
    }
  }

  /** Ends the scope and runs what follows it, unless it has ended already. */
  public void finish(Runnable next) {
    run(
        () -> {
          cancel();
          next.run();
        });
  }
}
