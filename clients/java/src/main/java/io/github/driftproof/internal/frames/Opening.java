package io.github.driftproof.internal.frames;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The client's side of the exchange that opens a path, and gives it a key of its own. The request
 * is padded to the largest size, so a path that opens carries every datagram.
 */
public final class Opening {
  private static final byte FIRST_OF_OPENING = 0x11;
  private static final byte FIRST_OF_OPENED = 0x21;
  private static final int PUBLIC_BYTES = 32;
  private static final int OPENED_BYTES = 4 + 4 + PUBLIC_BYTES + 16;
  private static final int SEAL_BYTES = PathCipher.NONCE_BYTES + PathCipher.TAG_BYTES;
  private static final int PATH_KEY_BYTES = 16;
  private static final String CURVE = "X25519";
  private static final String HMAC = "HmacSHA256";

  private final Pass pass;
  private final KeyPair own;
  private final byte[] offer;
  private final byte[] packet;

  /** The number must be higher than in the last opening with that pass. */
  public static Opening of(Pass pass, int number) throws GeneralSecurityException {
    byte[] nonce = new byte[PathCipher.NONCE_BYTES];
    new SecureRandom().nextBytes(nonce);
    return new Opening(pass, number, KeyPairGenerator.getInstance(CURVE).generateKeyPair(), nonce);
  }

  Opening(Pass pass, int number, KeyPair own, byte[] nonce) throws GeneralSecurityException {
    this.pass = pass;
    this.own = own;
    byte[] coded = own.getPublic().getEncoded();
    offer =
        ByteBuffer.allocate(Integer.BYTES + PUBLIC_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(number)
            .put(coded, coded.length - PUBLIC_BYTES, PUBLIC_BYTES)
            .array();
    ByteBuffer out = ByteBuffer.allocate(PathCipher.MAX_PACKET);
    out.put(FIRST_OF_OPENING).put(pass.ticket()).put(pass.permit());
    Cipher cipher = cipher(Cipher.ENCRYPT_MODE, nonce, 0);
    cipher.updateAAD(out.array(), 0, out.position());
    byte[] padded = Arrays.copyOf(offer, out.remaining() - SEAL_BYTES);
    packet = out.put(nonce).put(cipher.doFinal(padded)).array();
  }

  byte[] packet() {
    return packet;
  }

  /** Returns nothing unless the packet is the door's answer to this opening. */
  Optional<PathCipher> finish(byte[] answer, int size) throws GeneralSecurityException {
    if (size != 1 + SEAL_BYTES + OPENED_BYTES || answer[0] != FIRST_OF_OPENED) {
      return Optional.empty();
    }
    Cipher cipher = cipher(Cipher.DECRYPT_MODE, answer, 1);
    cipher.updateAAD(answer, 0, 1);
    cipher.updateAAD(offer);
    byte[] opened;
    try {
      int from = 1 + PathCipher.NONCE_BYTES;
      opened = cipher.doFinal(answer, from, size - from);
    } catch (AEADBadTagException forged) {
      return Optional.empty();
    }
    int handle = ByteBuffer.wrap(opened).order(ByteOrder.LITTLE_ENDIAN).getInt(Integer.BYTES);
    return Optional.of(new PathCipher(keyFor(opened), handle));
  }

  /** This is HKDF, which the JDK has only from 25 on. */
  private byte[] keyFor(byte[] opened) throws GeneralSecurityException {
    // A key's encoding ends with its bytes, after a prefix that is the same for all.
    byte[] theirs = own.getPublic().getEncoded();
    System.arraycopy(opened, 2 * Integer.BYTES, theirs, theirs.length - PUBLIC_BYTES, PUBLIC_BYTES);
    KeyAgreement agreement = KeyAgreement.getInstance(CURVE);
    agreement.init(own.getPrivate());
    agreement.doPhase(
        KeyFactory.getInstance(CURVE).generatePublic(new X509EncodedKeySpec(theirs)), true);
    Mac mac = Mac.getInstance(HMAC);
    mac.init(new SecretKeySpec(pass.key(), HMAC));
    mac.init(new SecretKeySpec(mac.doFinal(agreement.generateSecret()), HMAC));
    mac.update("driftproof path".getBytes(US_ASCII));
    mac.update(offer);
    mac.update(opened);
    return Arrays.copyOf(mac.doFinal(new byte[] {1}), PATH_KEY_BYTES);
  }

  private Cipher cipher(int mode, byte[] nonce, int from) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance(PathCipher.AES_GCM);
    cipher.init(
        mode,
        new SecretKeySpec(pass.key(), "AES"),
        new GCMParameterSpec(PathCipher.TAG_BITS, nonce, from, PathCipher.NONCE_BYTES));
    return cipher;
  }
}
