package io.github.driftproof.internal.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.v1.Done;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class GrpcMessagesTest {
  @Test
  void messagesAreWholeWhereverTheBytesAreSplit() throws IOException {
    byte[] bytes = {0, 0, 0, 0, 2, 'a', 'b', 0, 0, 0, 0, 1, 'c', 0, 0, 0, 0, 0};
    for (int at = 0; at <= bytes.length; at++) {
      var frames = new GrpcMessages();
      List<String> messages = new ArrayList<>();
      Consumer<byte[]> take = message -> messages.add(new String(message, UTF_8));
      frames.read(Unpooled.wrappedBuffer(bytes, 0, at), take);
      frames.read(Unpooled.wrappedBuffer(bytes, at, bytes.length - at), take);
      assertEquals(List.of("ab", "c", ""), messages);
    }
  }

  @Test
  void noRequestFollowsOneThatCouldNotBeCoded() {
    var loop = new Loop();
    var exchange = new Exchange(loop, new DefaultHttp2Headers(), reply -> {}, (headers, why) -> {});
    var stream = new EmbeddedChannel();
    exchange.begin(stream, door -> {});
    stream.releaseOutbound();
    exchange.send(
        () -> {
          throw new OutOfMemoryError();
        },
        false);
    exchange.send(Done::getDefaultInstance, false);
    assertTrue(exchange.isOver());
    assertNull(stream.readOutbound());
    loop.close();
  }

  @Test
  void aWebPageIsNoMessage() {
    assertThrows(
        IOException.class,
        () -> new GrpcMessages().read(Unpooled.copiedBuffer("<html>", UTF_8), message -> {}));
  }
}
