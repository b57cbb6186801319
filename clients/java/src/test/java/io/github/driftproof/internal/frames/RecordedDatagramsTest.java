package io.github.driftproof.internal.frames;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.security.spec.XECPrivateKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Checks the cases that the Go test TestRecordedDatagramsAreThoseOfToday has written. */
class RecordedDatagramsTest {
  private final JsonObject recorded =
      JsonParser.parseString(Files.readString(Paths.get("../conformance/testdata/datagrams.json")))
          .getAsJsonObject();

  final Pass pass = new Pass(bytes("Ticket"), bytes("Key"), bytes("Permit"));
  final byte[] opened = bytes("Opened");
  final Opening opening;

  RecordedDatagramsTest() throws IOException, GeneralSecurityException {
    var keys = KeyFactory.getInstance("X25519");
    HexFormat hex = HexFormat.of();
    byte[] coded = hex.parseHex("302a300506032b656e032100" + hex.formatHex(bytes("Public")));
    var own =
        new KeyPair(
            keys.generatePublic(new X509EncodedKeySpec(coded)),
            keys.generatePrivate(
                new XECPrivateKeySpec(NamedParameterSpec.X25519, bytes("Private"))));
    opening = new Opening(pass, number(recorded, "Number"), own, new byte[12]);
  }

  /** Returns the key of the path, which only the door and the client have. */
  byte[] pathKey() {
    return bytes("PathKey");
  }

  private byte[] bytes(String name) {
    return bytes(recorded, name);
  }

  private static byte[] bytes(JsonElement of, String name) {
    return Base64.getDecoder().decode(of.getAsJsonObject().get(name).getAsString());
  }

  private static int number(JsonElement of, String name) {
    return (int) of.getAsJsonObject().get(name).getAsLong();
  }

  private PathCipher path() throws GeneralSecurityException {
    return opening.finish(opened, opened.length).orElseThrow();
  }

  @Test
  void theOpeningAndRequestsAreSealedAsInGo() throws GeneralSecurityException {
    assertArrayEquals(bytes("Opening"), opening.packet());
    PathCipher path = path();
    for (JsonElement each : recorded.getAsJsonArray("Requests")) {
      assertArrayEquals(
          bytes(each, "Packet"),
          path.seal(number(each, "Slots"), Unpooled.wrappedBuffer(bytes(each, "Appends"))));
    }
    assertEquals(6, path.sent());
  }

  @Test
  void repliesAreOpenedAsInGo() throws GeneralSecurityException {
    PathCipher path = path();
    for (JsonElement each : recorded.getAsJsonArray("Replies")) {
      byte[] packet = bytes(each, "Packet");
      var frames = ByteBuffer.wrap(bytes(each, "Frames"));
      assertEquals(
          new PathCipher.Reply(number(each, "Highest"), number(each, "Held"), frames),
          path.open(packet, packet.length).orElseThrow());
    }
  }

  @Test
  void aDatagramThatIsChangedCutOrReflectedIsNeverBelieved() throws GeneralSecurityException {
    PathCipher path = path();
    byte[] reply = bytes(recorded.getAsJsonArray("Replies").get(3), "Packet");
    for (int bit = 0; bit < 8 * opened.length; bit++) {
      assertTrue(opening.finish(flipped(opened, bit), opened.length).isEmpty());
      assertTrue(opening.finish(opened, bit / 8).isEmpty());
    }
    for (int bit = 0; bit < 8 * reply.length; bit++) {
      assertTrue(path.open(flipped(reply, bit), reply.length).isEmpty());
      assertTrue(path.open(reply, bit / 8).isEmpty());
    }
    byte[] own = path.seal(0, Unpooled.EMPTY_BUFFER);
    assertTrue(path.open(own, own.length).isEmpty());
    assertTrue(Opening.of(pass, 258).finish(opened, opened.length).isEmpty());
    assertTrue(path.open(reply, reply.length).isPresent());
  }

  private static byte[] flipped(byte[] packet, int bit) {
    byte[] copy = Arrays.copyOf(packet, packet.length);
    copy[bit / 8] ^= (byte) (1 << bit % 8);
    return copy;
  }
}
