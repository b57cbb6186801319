package io.github.driftproof.internal.loop;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoop;
import io.netty.channel.nio.NioEventLoopGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The threads behind a {@link Loop}. The first clients of a JVM each have their own, and further
 * ones share those. The threads end with their last client.
 */
final class Crew {
  static final int MOST = 16;

  private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** This also guards the changes of each one's members. */
  private static final List<Crew> ALL = new ArrayList<>();

  private final EventLoopGroup group = new NioEventLoopGroup(1, Loop.daemons("driftproof-loop"));
  final NioEventLoop thread = (NioEventLoop) group.next();
  final ExecutorService helpers = Executors.newCachedThreadPool(Loop.daemons("driftproof-helper"));
  final ThreadPoolExecutor waker = Loop.oneAtATime(Loop.daemons("driftproof-waker"));
  final ThreadPoolExecutor starter = Loop.oneAtATime(Loop.daemons("driftproof-starter"));
  final Thread watchdog = Loop.daemons("driftproof-watchdog").newThread(this::watch);

  /** The watchdog goes through these with no memory to spare. */
  private volatile Loop[] members = {};

  private Crew() {}

  /** Returns the crew that will look after the loop until that is released. */
  static Crew join(Loop loop) {
    synchronized (ALL) {
      ALL.removeIf(crew -> crew.thread.isShuttingDown());
      if (ALL.size() < MOST) {
        var crew = new Crew();
        crew.watchdog.start();
        ALL.add(crew);
      }
      Crew least = ALL.stream().min(Comparator.comparingInt(crew -> crew.members.length)).get();
      Loop[] more = Arrays.copyOf(least.members, least.members.length + 1);
      more[more.length - 1] = loop;
      least.members = more;
      return least;
    }
  }

  private void watch() {
    do {
      LockSupport.parkNanos(LOOK_NANOS);
      for (Loop loop : members) {
        loop.watch();
      }
    } while (!retire());
    helpers.shutdown();
    waker.shutdown();
    starter.shutdown();
    try {
      thread.execute(() -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS));
    } catch (RejectedExecutionException expected) {
      // Its thread has ended.
    }
  }

  /** Forgets the loops that are over, and says whether none is left. */
  private boolean retire() {
    synchronized (ALL) {
      try {
        members = Arrays.stream(members).filter(loop -> !loop.isOver()).toArray(Loop[]::new);
      } catch (OutOfMemoryError full) {
        return false;
      }
      if (members.length == 0) {
        ALL.remove(this);
      }
      return members.length == 0;
    }
  }
}
