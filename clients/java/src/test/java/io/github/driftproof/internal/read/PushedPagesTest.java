package io.github.driftproof.internal.read;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class PushedPagesTest {
  @Test
  void allReadersShareOneBound() throws InterruptedException {
    byte[] page = new byte[12 << 20];
    var first = new PushedPages();
    var second = new PushedPages();
    assertTrue(first.add(page) && second.add(page));
    assertFalse(PushedPages.haveRoom());
    assertFalse(second.add(page));
    second.drop();
    assertSame(PushedPages.END, second.poll(0));
    assertSame(page, first.poll(0));
    assertTrue(first.add(page) && PushedPages.haveRoom());
    first.drop();
  }
}
