package io.github.driftproof.internal.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.driftproof.v1.Revocations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/**
 * The nodes whose certificates have been revoked. A door that leaves one out may only be behind, so
 * the node stays until a door says that it is readmitted.
 */
public final class Revoked {
  static final String OBSTACLE = "its certificate has been revoked";

  private static final Pattern NODE =
      Pattern.compile("driftproof://(?:server/(\\d+)|gateway)/(.+)");

  private final Set<String> holders = ConcurrentHashMap.newKeySet();

  public void learn(Revocations told) {
    holders.addAll(told.getRevokedList());
    told.getReadmittedList().forEach(holders::remove);
  }

  boolean has(String holder) {
    return !holder.isEmpty() && holders.contains(holder);
  }

  /** Returns the name by which the other end is revoked, or "" if it is not a node. */
  static String holderOf(SSLSession session) throws IOException, GeneralSecurityException {
    return holderOf((X509Certificate) session.getPeerCertificates()[0]);
  }

  static String holderOf(X509Certificate certificate) throws GeneralSecurityException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    for (List<?> name : names == null ? List.<List<?>>of() : names) {
      Matcher node = NODE.matcher(String.valueOf(name.get(1)));
      if (node.matches()) {
        return (node.group(1) == null ? numberOf(certificate) : node.group(1))
            + "/"
            + node.group(2);
      }
    }
    return "";
  }

  private static String numberOf(X509Certificate gateway) throws GeneralSecurityException {
    String name =
        gateway
            .getSubjectX500Principal()
            .getName(X500Principal.RFC2253, Map.of("2.5.4.5", "FIRST"));
    List<String> subject = List.of(name.split("[,+]"));
    String serial = gateway.getSerialNumber().toString(16);
    for (String field : subject) {
      if (field.startsWith("FIRST=") && subject.contains("O=Driftproof")) {
        serial = field.substring("FIRST=".length());
      }
    }
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(serial.getBytes(UTF_8));
    return Long.toUnsignedString(
        ByteBuffer.wrap(digest).order(ByteOrder.LITTLE_ENDIAN).getLong() | Long.MIN_VALUE);
  }
}
