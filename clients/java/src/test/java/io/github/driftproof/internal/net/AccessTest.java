package io.github.driftproof.internal.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessTest {
  @TempDir Path folder;

  private static Access resolve(Map<String, String> env) {
    return new Access(List.of(), "", "", false, false, "", "").resolve(env);
  }

  private static void assertRefused(String cause, Map<String, String> env) {
    DriftproofException refusal =
        assertThrows(DriftproofException.class, () -> new Trust(resolve(env)));
    assertEquals(ErrorCode.INVALID, refusal.code());
    assertTrue(refusal.getMessage().contains(cause), refusal.getMessage());
  }

  @Test
  void settingsAreTakenAsPeopleTypeThem() throws IOException {
    String key = "dp_" + "A".repeat(26) + "_harbor";
    Path file = Files.writeString(folder.resolve("key"), "\uFEFF" + key + "\r\n");
    Access access =
        resolve(
            Map.of(
                "DRIFTPROOF_ADDR",
                " localhost:1, [::1]:2,localhost:1",
                "DRIFTPROOF_KEY_FILE",
                file.toString(),
                "DRIFTPROOF_ZONE",
                " East-1 "));
    assertEquals(
        new Access(List.of("localhost:1", "[::1]:2"), key, "", false, false, "harbor", "east-1"),
        access);
    assertFalse(access.toString().contains(key));
  }

  @Test
  void aBadSettingIsNamed() throws IOException {
    String empty = Files.createFile(folder.resolve("empty")).toString();
    assertRefused("not host:port", Map.of("DRIFTPROOF_ADDR", "http://localhost:7400"));
    assertRefused("not host:port", Map.of("DRIFTPROOF_ADDR", "localhost:74000"));
    assertRefused(
        "without TLS", Map.of("DRIFTPROOF_ADDR", "door.invalid:1", "DRIFTPROOF_KEY", "k"));
    assertRefused("printable ASCII", Map.of("DRIFTPROOF_KEY", "k\r\nx: y"));
    assertRefused("true or false", Map.of("DRIFTPROOF_TLS", "maybe"));
    assertRefused("which is empty", Map.of("DRIFTPROOF_KEY_FILE", empty));
    assertRefused("no PEM certificate", Map.of("DRIFTPROOF_CA", empty));
    assertRefused("cannot read", Map.of("DRIFTPROOF_CA", empty + "-not"));
  }
}
