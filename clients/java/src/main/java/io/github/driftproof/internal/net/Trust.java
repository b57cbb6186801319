package io.github.driftproof.internal.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.internal.core.Errors;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * The CAs that a client trusts. A CA file is read for each connection, so that it can be replaced.
 */
public final class Trust {
  private static final List<String> SYSTEM_FILES =
      List.of(
          "/etc/ssl/certs/ca-certificates.crt",
          "/etc/pki/tls/certs/ca-bundle.crt",
          "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
          "/etc/ssl/ca-bundle.pem",
          "/etc/ssl/cert.pem");

  private final String caFile;
  private final Revoked revoked = new Revoked();
  private byte[] pem;
  private SSLContext context;
  private X509TrustManager manager;

  /** Reads the CAs, and fails if they are unusable. */
  public Trust(Access access) {
    caFile = access.caFile();
    if (access.tls()) {
      load();
    }
  }

  public Revoked revoked() {
    return revoked;
  }

  /** Checks a door's chain as a handshake of TLS 1.3 does, but for the host's name. */
  synchronized void check(X509Certificate[] chain) throws GeneralSecurityException {
    manager.checkServerTrusted(chain, "UNKNOWN");
  }

  /** Puts TLS on a blocking socket. The handshake happens at its first use. */
  synchronized SSLSocket secure(Socket plain, String addr) throws IOException {
    var socket =
        (SSLSocket)
            context.getSocketFactory().createSocket(plain, nameOf(addr), Access.portOf(addr), true);
    socket.setSSLParameters(checking(socket.getSSLParameters(), "http/1.1"));
    return socket;
  }

  /** Returns an engine that checks the door's name, or null if TLS is off. This may block. */
  synchronized SSLEngine engineFor(String addr, String... protocols) {
    if (context == null) {
      return null;
    }
    if (!caFile.isEmpty()) {
      try {
        load();
      } catch (DriftproofException expected) {
        // The file may be half written, so the last good one serves.
      }
    }
    SSLEngine engine = context.createSSLEngine(nameOf(addr), Access.portOf(addr));
    engine.setUseClientMode(true);
    engine.setSSLParameters(checking(engine.getSSLParameters(), protocols));
    return engine;
  }

  private static String nameOf(String addr) {
    return Access.hostOf(addr).replaceFirst("\\.$", "");
  }

  private static SSLParameters checking(SSLParameters parameters, String... protocols) {
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setApplicationProtocols(protocols);
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    return parameters;
  }

  private void load() {
    String file = caFile.isEmpty() ? systemFile() : caFile;
    byte[] latest = file.isEmpty() ? new byte[0] : Access.read(file, "the CA file");
    if (Arrays.equals(latest, pem)) {
      return;
    }
    try {
      List<Certificate> cas = certificatesIn(latest);
      if (caFile.isEmpty()) {
        cas.addAll(List.of(((X509TrustManager) managersOf(null)[0]).getAcceptedIssuers()));
      } else if (cas.isEmpty()) {
        throw Errors.invalid("the CA file \"%s\" holds no PEM certificate", file);
      }
      trust(cas);
      pem = latest;
    } catch (GeneralSecurityException | IOException failure) {
      throw Errors.invalid("the CA file \"%s\" cannot be used: %s", file, failure.getMessage());
    }
  }

  /** Passes over whatever else the file holds, such as comments or a key. */
  private static List<Certificate> certificatesIn(byte[] text) throws GeneralSecurityException {
    List<Certificate> found = new ArrayList<>();
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    Matcher block =
        Pattern.compile("-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----")
            .matcher(new String(text, US_ASCII));
    while (block.find()) {
      found.add(
          factory.generateCertificate(new ByteArrayInputStream(block.group().getBytes(US_ASCII))));
    }
    return found;
  }

  private static String systemFile() {
    String named = System.getenv().getOrDefault("SSL_CERT_FILE", "");
    return (named.isEmpty() ? SYSTEM_FILES : List.of(named))
        .stream().filter(file -> Files.isReadable(Path.of(file))).findFirst().orElse("");
  }

  private void trust(List<Certificate> cas) throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (int i = 0; i < cas.size(); i++) {
      store.setCertificateEntry("ca-" + i, cas.get(i));
    }
    SSLContext made = SSLContext.getInstance("TLSv1.3");
    TrustManager[] managers = managersOf(store);
    made.init(null, managers, null);
    context = made;
    manager = (X509TrustManager) managers[0];
  }

  /** Takes null for the JVM's own trust store. */
  private static TrustManager[] managersOf(KeyStore store) throws GeneralSecurityException {
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return factory.getTrustManagers();
  }
}
