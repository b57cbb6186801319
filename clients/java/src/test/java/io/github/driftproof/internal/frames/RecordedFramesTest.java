package io.github.driftproof.internal.frames;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.ByteString;
import io.github.driftproof.internal.core.Entry;
import io.github.driftproof.internal.core.Outbox;
import io.github.driftproof.v1.BatchFailure;
import io.github.driftproof.v1.LeaseRef;
import io.github.driftproof.v1.RenewRequest;
import io.github.driftproof.v1.Session;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/** Checks the cases that the Go test TestRecordedFramesAreThoseOfToday has written. */
class RecordedFramesTest {
  private static List<JsonElement> cases(String... kinds) throws IOException {
    String json = Files.readString(Path.of("../conformance/testdata/frames.json"));
    List<JsonElement> found = new ArrayList<>();
    for (JsonElement each : JsonParser.parseString(json).getAsJsonArray()) {
      for (String kind : kinds) {
        if (each.getAsJsonObject().has(kind)) {
          found.add(each.getAsJsonObject().get(kind));
        }
      }
    }
    assertFalse(found.isEmpty(), kinds[0]);
    return found;
  }

  private static byte[] bytes(JsonElement base64) {
    return Base64.getDecoder().decode(base64.getAsString());
  }

  private static byte[] frameOf(JsonElement recorded) {
    return bytes(recorded.getAsJsonObject().get("Frame"));
  }

  private static long number(JsonObject of, String name) {
    return of.get(name).getAsBigInteger().longValue();
  }

  private static ByteString text(JsonObject of, String name) {
    return ByteString.copyFromUtf8(of.get(name).getAsString());
  }

  private static FrameWriter writer() {
    return new FrameWriter(Unpooled.buffer(1));
  }

  private static void assertWritten(byte[] wanted, FrameWriter out, Object what) {
    assertArrayEquals(wanted, ByteBufUtil.getBytes(out.finish()), what.toString());
  }

  @Test
  void helloProbeAndRenewalAreWrittenAsInGo() throws IOException {
    FrameWriter hello = writer().hello("h\u00e5rbor", "dp_key", Long.MIN_VALUE + 5);
    assertWritten(bytes(cases("hello").get(0)), hello, "hello");
    assertWritten(bytes(cases("probe").get(0)), writer().probe(), "probe");
    var renewal =
        RenewRequest.newBuilder().setNumber(300).setSession(Session.newBuilder().setSecret(77));
    assertWritten(bytes(cases("renewal").get(0)), writer().renew(9, renewal.build()), "renewal");
  }

  @Test
  void appendsAreWrittenAsTheDoorCodesThem() throws IOException {
    for (JsonElement each : cases("append")) {
      JsonObject append = each.getAsJsonObject();
      List<Entry> entries = new ArrayList<>();
      if (!append.get("Events").isJsonNull()) {
        for (JsonElement item : append.getAsJsonArray("Events")) {
          JsonObject event = item.getAsJsonObject();
          ByteString data = ByteString.copyFrom(bytes(event.get("Data")));
          entries.add(new Entry((int) number(event, "Shard"), text(event, "Subject"), data));
        }
      }
      var lease =
          LeaseRef.newBuilder()
              .setShardId((int) number(append, "Shard"))
              .setToken(number(append, "Token"));
      boolean ofBlock = append.get("OfBlock").getAsBoolean();
      var outbox = new Outbox(lease.build(), number(append, "Seq"), ofBlock, () -> {});
      outbox.add(entries, text(append, "Cursor"), 1);
      var request =
          new Unanswered.Request(
              List.of(outbox.take(number(append, "Mark"))), number(append, "Secret"), 0);
      FrameWriter out = writer();
      new Unanswered().send(request, out);
      assertWritten(frameOf(append), out, append);
    }
  }

  @Test
  void answersAreReadAsInGoWhereverTheyAreSplit() throws IOException {
    var stream = new ByteArrayOutputStream();
    var says = new StringJoiner(" ");
    for (JsonElement each : cases("pass", "answer")) {
      stream.write(frameOf(each));
      says.add(each.getAsJsonObject().get("Says").getAsString());
    }
    byte[] all = stream.toByteArray();
    var byBytes = new Heard();
    for (int at = 0; at < all.length; at++) {
      Heard heard = new Heard().read(all, 0, at).read(all, at, all.length);
      assertEquals(says.toString().strip(), heard.toString());
      byBytes.read(all, at, at + 1);
    }
    assertEquals(says.toString().strip(), byBytes.toString());
  }

  @Test
  void eachStatusMeansWhatItDoesOverGrpc() throws IOException {
    Map<String, String> meanings =
        Map.of(
            "stored", "stored",
            "repeated", "CODE_UNAVAILABLE", // which a door never sends on a connection
            "out of order", "CODE_OUT_OF_ORDER",
            "fenced", "CODE_FENCED",
            "conflict", "CODE_CONFLICT",
            "cursor required", "CODE_INVALID",
            "busy", "CODE_UNAVAILABLE",
            "disk full", "CODE_UNAVAILABLE",
            "misplaced", "CODE_INVALID",
            "the shard's storage set has stopped", "CODE_UNAVAILABLE stopped");
    for (JsonElement each : cases("status")) {
      var sent = new UnansweredTest.Sent();
      Unanswered.Request request = sent.send(1, 0);
      assertTrue(sent.ack(1, 1, each.getAsJsonArray().get(0).getAsInt(), 0));
      String meaning = "stored";
      for (BatchFailure failure : request.reply().getFailuresList()) {
        meaning = failure.getError().getCode() + (failure.getSetStopped() ? " stopped" : "");
      }
      assertEquals(meanings.get(each.getAsJsonArray().get(1).getAsString()), meaning);
    }
  }

  @Test
  void tripsAreRoundedAsInGo() throws IOException {
    for (JsonElement each : cases("trip")) {
      double seconds = each.getAsJsonArray().get(0).getAsDouble() / 1e6;
      assertEquals(each.getAsJsonArray().get(1).getAsInt(), Unanswered.tripFor(seconds) << 20);
    }
  }

  @Test
  void aFlowSendsJustWhenGoWould() throws IOException {
    var flow = new Flow();
    for (JsonElement each : cases("steps").get(0).getAsJsonArray()) {
      String[] step = each.getAsString().split(" ");
      double now = Long.parseLong(step[0]) / 1e6;
      int cost = Integer.parseInt(step[2]);
      if (step[1].equals("answered")) {
        double pause = Long.parseLong(step[4]) / 1e6;
        flow.answered(cost, new Credit(0, Integer.parseInt(step[3]), 0, pause), now);
      } else if (flow.room(40_000, 0.005, now) > 0) {
        assertEquals("sent", step[1], each.toString());
        flow.sent(cost, now);
      } else {
        assertEquals("kept", step[1], each.toString());
      }
    }
  }

  @Test
  void aClientPausesForItsOwnLinkAsGoWould() throws IOException {
    var sent = new UnansweredTest.Sent();
    long seq = 0;
    for (JsonElement each : cases("link").get(0).getAsJsonArray()) {
      long[] step =
          each.getAsJsonArray().asList().stream().mapToLong(JsonElement::getAsLong).toArray();
      Unanswered.Request request = sent.send(1, step[0] / 1e6);
      sent.unanswered.credited(new Credit(0, (int) step[3], 0, 0));
      sent.unanswered.held(step[2] / 1e6);
      sent.ack(sent.firstTag(), ++seq, 1, step[1] / 1e6);
      assertEquals(step[4], request.credit().pause() * 1e6, 2, each.toString());
    }
  }

  @Test
  void aFrameWithAnyBitFlippedIsNeverBelieved() throws IOException {
    for (JsonElement each : cases("answer")) {
      for (int bit = 0; bit < 8 * frameOf(each).length; bit++) {
        // The zeros complete a frame that claims to be longer, or begin a bad one.
        byte[] frame = Arrays.copyOf(frameOf(each), frameOf(each).length + 256);
        frame[bit / 8] ^= (byte) (1 << bit % 8);
        var heard = new Heard();
        if (bit / 8 < 3 || bit / 8 > 5) {
          assertThrows(IOException.class, () -> heard.read(frame, 0, frame.length));
        } else {
          survive(heard, frame);
        }
        assertEquals("", heard.toString());
      }
    }
  }

  /** The checksums are right, so that the bodies are reached. */
  @Test
  void anyBodyIsReadOrRefused() throws IOException {
    var random = new Random(1);
    List<JsonElement> answers = cases("pass", "answer");
    int refused = 0;
    final int tries = 100_000;
    for (int i = 0; i < tries; i++) {
      byte[] frame = frameOf(answers.get(random.nextInt(answers.size())));
      frame = Arrays.copyOf(frame, Math.max(frame.length + random.nextInt(-9, 4), Frame.HEADER));
      int size = frame.length - Frame.HEADER;
      for (int changes = random.nextInt(5); changes > 0 && size > 0; changes--) {
        frame[Frame.HEADER + random.nextInt(size)] = (byte) random.nextInt();
      }
      int type = random.nextInt(4) == 0 ? random.nextInt(16) : frame[1];
      int sum = Frame.sum(type, frame, Frame.HEADER, size);
      Unpooled.wrappedBuffer(frame).setByte(1, type).setIntLE(2, size).setIntLE(6, sum);
      refused += survive(new Heard(), frame) ? 0 : 1;
    }
    assertTrue(tries / 10 < refused && refused < tries * 9 / 10, "refused " + refused);
  }

  private static boolean survive(Heard heard, byte[] bytes) {
    try {
      heard.read(bytes, 0, bytes.length);
      return true;
    } catch (IOException garbled) {
      return false;
    }
  }
}
