package io.github.driftproof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.junit.jupiter.api.Test;

class MessageTest {
  @Test
  void aTextThatUtf8CannotStoreIsRefused() {
    String pair = Character.toString(0x1F4E6);
    assertEquals(9, Message.of(pair + "a" + pair).data().length);
    String high = pair.substring(0, 1);
    String low = pair.substring(1);
    for (String text : List.of(high, low, high + "a", pair + low, low + high, high + pair)) {
      assertThrows(DriftproofException.class, () -> Message.of(text));
      assertThrows(DriftproofException.class, () -> Cursor.of(text));
    }
  }
}
