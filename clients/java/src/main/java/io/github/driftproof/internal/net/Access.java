package io.github.driftproof.internal.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.driftproof.internal.core.Errors;
import io.netty.util.NetUtil;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How to reach a cluster and be let in. An empty string stands for a setting that is left out. */
public record Access(
    List<String> addrs,
    String key,
    String caFile,
    boolean tls,
    boolean allowCleartextKey,
    String cluster,
    String zone) {
  private static final Pattern KEY_WITH_CLUSTER =
      Pattern.compile("dp_[A-Z2-7]{26}_([A-Za-z0-9_-]+)");
  private static final Pattern ADDRESS = Pattern.compile("(\\[[0-9A-Za-z:.%]+]|[\\w.-]+):\\d{1,5}");
  private static final int HIGHEST_PORT = 65535;

  /** Fills in what is left out from the environment, and checks the result. */
  public Access resolve(Map<String, String> env) {
    String given =
        or(String.join(",", addrs), or(env.getOrDefault("DRIFTPROOF_ADDR", ""), "127.0.0.1:7400"));
    String secret = key.isEmpty() ? keyIn(env) : key;
    String ca = or(caFile, env.getOrDefault("DRIFTPROOF_CA", ""));
    Matcher madeFor = KEY_WITH_CLUSTER.matcher(secret);
    var resolved =
        new Access(
            Arrays.stream(given.split(",", -1)).map(String::strip).distinct().toList(),
            secret,
            ca,
            tls || !ca.isEmpty() || isOn(env, "DRIFTPROOF_TLS"),
            allowCleartextKey || isOn(env, "DRIFTPROOF_ALLOW_CLEARTEXT_KEY"),
            or(
                cluster,
                or(
                    env.getOrDefault("DRIFTPROOF_EXPECT_CLUSTER", ""),
                    madeFor.matches() ? madeFor.group(1) : "")),
            or(zone, env.getOrDefault("DRIFTPROOF_ZONE", "")).strip().toLowerCase(Locale.ROOT));
    resolved.check();
    return resolved;
  }

  private void check() {
    if (!zone.matches("([a-z0-9][a-z0-9._-]{0,62})?")) {
      throw Errors.invalid("\"%s\" is not a zone's name, such as eu-west-1a", zone);
    }
    if (!(key + cluster).matches("[!-~]*")) {
      throw Errors.invalid(
          "the key or the cluster id holds a space, or a character that is not printable ASCII");
    }
    for (String addr : addrs) {
      if (!isAddress(addr)) {
        throw Errors.invalid("the address \"%s\" is not host:port", addr);
      }
      if (!allows(addr)) {
        throw Errors.invalid(
            "the key would go to %s without TLS: set DRIFTPROOF_CA, or"
                + " DRIFTPROOF_ALLOW_CLEARTEXT_KEY=true",
            addr);
      }
      if (key.isEmpty() && !tls && cluster.isEmpty() && !isLoopback(hostOf(addr))) {
        throw Errors.invalid(
            "nothing says which cluster is meant at %s, which is beyond loopback: set DRIFTPROOF_CA"
                + " and a key, or for a cluster that runs with --insecure set"
                + " DRIFTPROOF_EXPECT_CLUSTER to its id",
            addr);
      }
    }
  }

  /** Says whether the client may connect to an address. */
  public boolean allows(String addr) {
    return isAddress(addr)
        && (key.isEmpty() || tls || allowCleartextKey || isLoopback(hostOf(addr)));
  }

  static String hostOf(String addr) {
    return addr.substring(0, addr.lastIndexOf(':')).replace("[", "").replace("]", "");
  }

  static int portOf(String addr) {
    return Integer.parseInt(addr.substring(addr.lastIndexOf(':') + 1));
  }

  private static boolean isAddress(String addr) {
    return ADDRESS.matcher(addr).matches() && portOf(addr) <= HIGHEST_PORT;
  }

  private static boolean isLoopback(String host) {
    try {
      return InetAddress.getByAddress(NetUtil.createByteArrayFromIpAddressString(host))
          .isLoopbackAddress();
    } catch (UnknownHostException notNumeric) {
      return host.equalsIgnoreCase("localhost");
    }
  }

  private static String or(String value, String fallback) {
    return value.isEmpty() ? fallback : value;
  }

  private static String keyIn(Map<String, String> env) {
    String file = env.getOrDefault("DRIFTPROOF_KEY_FILE", "");
    if (file.isEmpty()) {
      return env.getOrDefault("DRIFTPROOF_KEY", "");
    }
    String secret =
        new String(read(file, "DRIFTPROOF_KEY_FILE"), UTF_8).replaceFirst("^\\x{FEFF}", "").strip();
    if (secret.isEmpty()) {
      throw Errors.invalid("DRIFTPROOF_KEY_FILE names \"%s\", which is empty", file);
    }
    return secret;
  }

  static byte[] read(String file, String what) {
    try (InputStream in = new FileInputStream(file)) {
      byte[] data = in.readAllBytes();
      int mark = data.length < 2 ? 0 : (data[0] & 0xff) << 8 | (data[1] & 0xff);
      if (mark == 0xfffe || mark == 0xfeff) {
        throw Errors.invalid("%s, \"%s\", is in UTF-16: save it as UTF-8", what, file);
      }
      return data;
    } catch (IOException failure) {
      throw Errors.invalid("cannot read %s: %s", what, failure.getMessage());
    }
  }

  private static boolean isOn(Map<String, String> env, String name) {
    return switch (env.getOrDefault(name, "").toLowerCase(Locale.ROOT)) {
      case "true", "1", "yes" -> true;
      case "false", "0", "no", "" -> false;
      default -> throw Errors.invalid("%s must be true or false, not \"%s\"", name, env.get(name));
    };
  }

  /** Leaves out the key. */
  @Override
  public String toString() {
    return "Access" + addrs;
  }
}
