package io.github.driftproof.internal.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocket;

/**
 * What a door tells a client that has yet to send its key. docs/reference/http-api.md has the
 * format. The signer is the holder of the door's certificate, or "" for a proxy that ends TLS.
 */
public record Bulletin(String signer, String text) {
  private static final int LONGEST_ANSWER = 256 << 10;
  private static final Pattern SIGNED = Pattern.compile("(?s).*?\r\n\r\n(\\S+) ([^\n]+)\n(.*)");
  private static final Pattern UNSIGNED = Pattern.compile("(?s)\\S+ (200|404).*?\r\n\r\n(.*)");
  private static final Map<String, String> SIGNATURE_BY_KEY =
      Map.of("EC", "SHA256withECDSA", "RSA", "SHA256withRSA");
  private static final int DNS_NAME = 2;
  private static final int IP_ADDRESS = 7;
  private static final SecureRandom RANDOM = new SecureRandom();

  String cluster() {
    return signer.substring(signer.indexOf('/') + 1);
  }

  /** Says whether the door hears a leader, and so knows of the latest revocations. */
  boolean isCurrent() {
    return !all("current").isEmpty();
  }

  /** Returns for how many seconds the doors may be busy with clients that are starting. */
  double crowd() {
    return all("crowd").stream()
            .filter(ms -> ms.matches("\\d+"))
            .mapToDouble(Double::parseDouble)
            .sum()
        / 1e3;
  }

  /** Returns the values of the lines that begin with a word. */
  public List<String> all(String word) {
    return text.lines()
        .map(line -> line.isEmpty() || line.contains(" ") ? line : "revoked " + line)
        .filter(line -> line.startsWith(word + " "))
        .map(line -> line.substring(word.length() + 1))
        .toList();
  }

  private static String exchange(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return new String(socket.getInputStream().readNBytes(LONGEST_ANSWER), UTF_8);
  }

  /** Returns null if no bulletin passes. TLS then says best what is wrong. This blocks. */
  static Bulletin askInTheClear(Socket plain, String addr, Trust trust) {
    byte[] random = new byte[16];
    RANDOM.nextBytes(random);
    String nonce = HexFormat.of().formatHex(random);
    try {
      Matcher answer =
          SIGNED.matcher(exchange(plain, "GET /bulletin/" + nonce + " HTTP/1.0\r\n\r\n"));
      if (!answer.matches()) {
        return null;
      }
      List<X509Certificate> chain = new ArrayList<>();
      for (String coded : answer.group(2).split(" ")) {
        var bytes = new ByteArrayInputStream(Base64.getDecoder().decode(coded));
        chain.add(
            (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(bytes));
      }
      trust.check(chain.toArray(X509Certificate[]::new));
      X509Certificate leaf = chain.get(0);
      String kind = leaf.getPublicKey().getAlgorithm();
      Signature signature = Signature.getInstance(SIGNATURE_BY_KEY.getOrDefault(kind, "Ed25519"));
      signature.initVerify(leaf.getPublicKey());
      signature.update(
          ("driftproof bulletin 1\n" + nonce + "\n" + answer.group(3)).getBytes(UTF_8));
      String signer = Revoked.holderOf(leaf);
      return !signer.isEmpty()
              && names(leaf, Access.hostOf(addr))
              && signature.verify(Base64.getDecoder().decode(answer.group(1)))
          ? new Bulletin(signer, answer.group(3))
          : null;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException unfit) {
      return null;
    }
  }

  /** Java checks a host's name only in a handshake, so this knows no wildcards. */
  private static boolean names(X509Certificate leaf, String host)
      throws GeneralSecurityException, IOException {
    for (List<?> name :
        Objects.requireNonNullElse(leaf.getSubjectAlternativeNames(), List.<List<?>>of())) {
      String value = String.valueOf(name.get(1));
      if (name.get(0).equals(IP_ADDRESS) && host.contains(":")
          ? InetAddress.getByName(value).equals(InetAddress.getByName(host))
          : List.of(DNS_NAME, IP_ADDRESS).contains(name.get(0)) && value.equalsIgnoreCase(host)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Hears any node, or a revoked one could keep the sound ones from being heard by calling them
   * revoked. This blocks.
   */
  static Bulletin askOverTls(Socket plain, String addr, Trust trust) throws IOException {
    SSLSocket socket = trust.secure(plain, addr);
    String request =
        "GET /revoked HTTP/1.0\r\nHost: " + addr + "\r\nDriftproof-Bulletin: 1\r\n\r\n";
    Matcher answer = UNSIGNED.matcher(exchange(socket, request));
    if (!answer.matches()) {
      throw new IOException("the door hears no server");
    }
    try {
      // With a 404 its release has no list, and so neither has its cluster.
      String text = answer.group(1).equals("200") ? answer.group(2) : "";
      return new Bulletin(Revoked.holderOf(socket.getSession()), text);
    } catch (GeneralSecurityException failure) {
      throw new IOException(failure);
    }
  }
}
