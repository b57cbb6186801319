package io.github.driftproof.internal.core;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Takes settings as people save them, and keeps a key that was put into the wrong one out of every
 * message.
 */
public final class Given {
  private static final String VARIABLES =
      "ADDR CA TLS KEY KEY_FILE ALLOW_CLEARTEXT_KEY EXPECT_CLUSTER ZONE IDENTITY_DIR";
  private static final Pattern API_KEY = Pattern.compile("dp_[A-Z2-7]{26}");
  private static final Pattern MARGINS =
      Pattern.compile("\\A[\\s\\x{FEFF}]+|[\\s\\x{FEFF}]+\\z", Pattern.UNICODE_CHARACTER_CLASS);

  private Given() {}

  /**
   * Drops what an editor or a shell leaves around a value: white space, line ends and a byte order
   * mark.
   */
  public static String trim(String value) {
    return MARGINS.matcher(value).replaceAll("");
  }

  /**
   * Returns a value that has no key in it. Other errors repeat a value, and some settings are sent
   * to name servers or shown in the cluster's status.
   */
  public static <T> T withNoKey(String name, T value) {
    if (API_KEY.matcher(value.toString()).find()) {
      throw Errors.invalid(
          "%s holds an API key, which belongs in DRIFTPROOF_KEY, or in the file that"
              + " DRIFTPROOF_KEY_FILE names",
          name);
    }
    if (value.toString().contains("PRIVATE KEY-----")) {
      throw Errors.invalid("%s holds a private key, which belongs in a file", name);
    }
    return value;
  }

  /** Returns the client's variables, trimmed and checked. */
  public static Map<String, String> variables(Map<String, String> env) {
    Map<String, String> found = new HashMap<>();
    for (String suffix : VARIABLES.split(" ")) {
      String name = "DRIFTPROOF_" + suffix;
      String value = trim(env.getOrDefault(name, ""));
      found.put(name, suffix.equals("KEY") ? value : withNoKey(name, value));
    }
    return found;
  }
}
