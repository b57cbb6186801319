package io.github.driftproof;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs the stories that every client follows. */
class SourceTest {
  private Cursor cursor;
  private String stored;

  private static String text(JsonObject step, String field) {
    return step.has(field) ? step.get(field).getAsString() : "";
  }

  private static SourceInfo info(JsonObject step, String items) {
    int dropped = items.length() - items.replaceFirst("^\\.+", "").length();
    return new SourceInfo(
        text(step, "history"),
        1,
        1 + dropped,
        1 + items.length(),
        text(step, "copies").equals("true"),
        text(step, "never_reuses").equals("true"));
  }

  private void store(List<String> events, Cursor latest) {
    cursor = latest;
    stored += String.join("", events);
  }

  private void grant(JsonObject step) throws InterruptedException {
    String items = text(step, "items");
    String atFirst = step.has("at_first") ? text(step, "at_first") : items;
    Source<String> source = Source.resume(this::store, cursor, info(step, atFirst));
    if (step.has("at_first")) {
      check(source, step, items);
    }
    readOn(source, items);
    if (step.has("then")) {
      check(source, step, text(step, "then"));
    }
    if (step.has("reconnect")) {
      check(source, step, text(step, "reconnect"));
      readOn(source, text(step, "reconnect"));
    }
  }

  private static void check(Source<String> source, JsonObject step, String items)
      throws InterruptedException {
    source.check(
        info(step, items),
        number -> {
          char item = items.charAt((int) number - 1);
          return item == '.' ? null : new byte[] {(byte) item};
        });
  }

  private static void readOn(Source<String> source, String items) throws InterruptedException {
    for (int number = (int) source.next(); number <= items.length(); number++) {
      String item = items.substring(number - 1, number);
      if (!item.equals(".")) {
        source.send(number, item.getBytes(UTF_8), List.of(item));
      }
    }
  }

  private void tell(JsonArray story) throws InterruptedException {
    cursor = Cursor.NONE;
    stored = "";
    for (JsonElement element : story) {
      JsonObject step = element.getAsJsonObject();
      cursor = step.has("seek") ? Cursor.of(text(step, "seek")) : cursor;
      if (step.has("refusal")) {
        String message = assertThrows(DriftproofException.class, () -> grant(step)).getMessage();
        assertTrue(message.contains(text(step, "refusal")), message);
      } else {
        grant(step);
      }
      assertEquals(text(step, "stored"), stored);
      if (step.has("cursor")) {
        assertEquals(text(step, "cursor"), cursor.text());
      }
    }
  }

  @TestFactory
  Stream<DynamicTest> stories() throws IOException {
    String json = Files.readString(Path.of("../conformance/testdata/sources.json"));
    return JsonParser.parseString(json).getAsJsonObject().entrySet().stream()
        .map(
            story ->
                DynamicTest.dynamicTest(
                    story.getKey(), () -> tell(story.getValue().getAsJsonArray())));
  }
}
