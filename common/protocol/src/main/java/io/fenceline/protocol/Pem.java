package io.fenceline.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;

/** Certificates and P-256 keys as PEM files. */
final class Pem {
  static final String SIGNATURE = "SHA256withECDSA";
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String KEY = "PRIVATE KEY";

  private Pem() {}

  static X509Certificate readCertificate(Path file) throws IOException {
    return readCertificates(file).get(0);
  }

  /** At least one. */
  static List<X509Certificate> readCertificates(Path file) throws IOException {
    try {
      List<X509Certificate> chain = new ArrayList<>();
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (byte[] encoded : read(file, CERTIFICATE)) {
        chain.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(encoded)));
      }
      return chain;
    } catch (NoSuchFileException e) {
      throw new IOException("the certificate " + file + " is missing", e);
    } catch (AccessDeniedException e) {
      throw e;
    } catch (GeneralSecurityException | IOException | IllegalStateException e) {
      throw new IOException(file + " is damaged or is not a PEM certificate", e);
    }
  }

  /** Reads the private key that belongs to {@code certificate}. */
  static PrivateKey readKey(Path file, X509Certificate certificate) throws IOException {
    try {
      PrivateKey key =
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(read(file, KEY).get(0)));
      checkPair(key, certificate);
      return key;
    } catch (NoSuchFileException e) {
      throw new IOException("the private key " + file + " is missing", e);
    } catch (GeneralSecurityException | IOException | IllegalStateException e) {
      throw new IOException("cannot use the private key " + file + ": " + e.getMessage(), e);
    }
  }

  static void checkPair(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature = Signature.getInstance(SIGNATURE);
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException("it does not match the certificate beside it");
    }
  }

  private static List<byte[]> read(Path file, String type) throws IOException {
    List<byte[]> found = new ArrayList<>();
    try (PemReader reader = new PemReader(Files.newBufferedReader(file, ISO_8859_1))) {
      for (PemObject pem = reader.readPemObject(); pem != null; pem = reader.readPemObject()) {
        if (pem.getType().equals(type)) {
          found.add(pem.getContent());
        }
      }
    }
    if (found.isEmpty()) {
      throw new IOException("it holds no " + type);
    }
    return found;
  }

  /** Only the owner can read a file with a key. */
  static void write(Path file, List<X509Certificate> certificates, @Nullable PrivateKey key)
      throws IOException {
    String permissions = key == null ? "rw-r--r--" : DurableFiles.OWNER_ONLY;
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      for (X509Certificate certificate : certificates) {
        writer.writeObject(new PemObject(CERTIFICATE, certificate.getEncoded()));
      }
      if (key != null) {
        writer.writeObject(new PemObject(KEY, key.getEncoded()));
      }
    } catch (CertificateEncodingException e) {
      throw new IOException("cannot encode " + file, e);
    }
    DurableFiles.write(file, text.toString().getBytes(US_ASCII), permissions);
  }
}
