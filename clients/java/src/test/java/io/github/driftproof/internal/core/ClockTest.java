package io.github.driftproof.internal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClockTest {
  private static final long SECOND = 1_000_000_000;

  // System.nanoTime may have any origin, so this one overflows.
  private long monotonic = Long.MAX_VALUE - 2 * SECOND;
  private long wallMillis = 1_800_000_000_000L;
  private Runnable whileReading = () -> {};
  private int lapses;
  private final Term term =
      new Term(new SleepAwareClock(() -> monotonic, this::readWall, 1), () -> lapses++);

  private long readWall() {
    whileReading.run();
    whileReading = () -> {};
    return wallMillis;
  }

  private void pass(int seconds) {
    monotonic += seconds * SECOND;
    wallMillis += seconds * 1000L;
  }

  @BeforeEach
  void holdForNineSeconds() {
    term.confirm(term.sending(), 9 * SECOND);
  }

  @Test
  void aConfirmationCountsFromItsSending() {
    Term.Sending sent = term.sending();
    pass(8);
    term.confirm(sent, 9 * SECOND);
    assertEquals(SECOND, term.remaining());
  }

  @Test
  void driftCostsOnlyItsOwnLength() {
    wallMillis += 50;
    assertEquals(9 * SECOND - SECOND / 20, term.remaining());
  }

  @Test
  void aSleepMayBeLongerThanTheWallClockShows() {
    wallMillis += 4000;
    assertFalse(term.isHeld());
    assertFalse(term.isHeld());
    assertEquals(1, lapses);
  }

  @Test
  void aWallClockThatIsSetBackHidesNoSleep() {
    wallMillis -= 60_000;
    assertFalse(term.isHeld());
    term.confirm(term.sending(), 9 * SECOND);
    assertEquals(9 * SECOND, term.remaining());
    wallMillis += 9000;
    assertFalse(term.isHeld());
  }

  @Test
  void aPauseBetweenTheTwoReadingsCountsOnce() {
    whileReading = () -> pass(3);
    assertEquals(6 * SECOND, term.remaining());
  }

  @Test
  void aBackwardStepVoidsTheRenewalsBeforeIt() {
    Term.Sending before = term.sending();
    pass(-1);
    term.confirm(before, 9 * SECOND);
    assertFalse(term.isHeld());
    term.confirm(term.sending(), 9 * SECOND);
    assertTrue(term.isHeld());
  }
}
