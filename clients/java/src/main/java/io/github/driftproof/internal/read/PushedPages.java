package io.github.driftproof.internal.read;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The pages of one push that wait for their reader. Only {@link #poll} needs no lock. */
final class PushedPages {
  static final byte[] END = {};

  /** This is for all the readers of a JVM, since they share its heap. */
  private static final int MOST_BYTES = 32 << 20;

  private static final AtomicLong BYTES = new AtomicLong();

  private final BlockingQueue<byte[]> pages = new LinkedBlockingQueue<>();

  /** Says whether a new push would last long enough to be of use. */
  static boolean haveRoom() {
    return BYTES.get() < MOST_BYTES / 2;
  }

  /** Keeps a page, and says whether another may follow. */
  boolean add(byte[] page) {
    pages.add(page);
    return BYTES.addAndGet(page.length) < MOST_BYTES;
  }

  /** Returns null if none comes in time. */
  byte[] poll(long nanos) throws InterruptedException {
    byte[] page = pages.poll(nanos, TimeUnit.NANOSECONDS);
    BYTES.addAndGet(page == null ? 0 : -page.length);
    return page;
  }

  /** Drops them in one step, so that the reader sees no gap. No page may follow. */
  void drop() {
    List<byte[]> dropped = new ArrayList<>();
    pages.drainTo(dropped);
    dropped.forEach(page -> BYTES.addAndGet(-page.length));
    pages.add(END);
  }
}
