package io.fenceline.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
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
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Certificates and P-256 keys as PEM files. An instance is a file as it was at one moment, so its
 * parts belong together even if the file is being replaced.
 */
final class Pem {
  static final String SIGNATURE = "SHA256withECDSA";
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String KEY = "PRIVATE KEY";

  /** Bouncy Castle has a reader, but the JVM would verify its signed jar at each start. */
  private static final Pattern OBJECT =
      Pattern.compile(
          "-----BEGIN (?<type>[^-]+)-----(?<content>[A-Za-z0-9+/=\\s]*)(?<end>-----END \\k<type>-----)?");

  private final Path file;
  private final String text;

  private Pem(Path file, String holds) throws IOException {
    this.file = file;
    try {
      text = Files.readString(file, ISO_8859_1);
    } catch (NoSuchFileException e) {
      throw new IOException("the " + holds + " " + file + " is missing", e);
    } catch (AccessDeniedException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException("cannot read the " + holds + " " + file + ": " + e.getMessage(), e);
    }
  }

  static Pem ofCertificates(Path file) throws IOException {
    return new Pem(file, "certificate");
  }

  static Pem ofKey(Path file) throws IOException {
    return new Pem(file, "private key");
  }

  Path name() {
    return file.getFileName();
  }

  X509Certificate certificate() throws IOException {
    return certificates().get(0);
  }

  /** At least one. */
  List<X509Certificate> certificates() throws IOException {
    try {
      List<X509Certificate> chain = new ArrayList<>();
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (byte[] encoded : objects(CERTIFICATE)) {
        chain.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(encoded)));
      }
      return chain;
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      throw new IOException(file + " is damaged or is not a PEM certificate", e);
    }
  }

  /** The private key, which must belong to {@code certificate}. */
  PrivateKey key(X509Certificate certificate) throws IOException {
    try {
      PrivateKey key =
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(objects(KEY).get(0)));
      checkPair(key, certificate);
      return key;
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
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

  private List<byte[]> objects(String type) throws IOException {
    List<byte[]> found = new ArrayList<>();
    for (Matcher object = OBJECT.matcher(text); object.find(); ) {
      if (object.group("end") == null) {
        throw new IOException("its " + object.group("type") + " is damaged or cut short");
      }
      if (object.group("type").equals(type)) {
        found.add(Base64.getMimeDecoder().decode(object.group("content")));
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
    StringBuilder text = new StringBuilder();
    try {
      for (X509Certificate certificate : certificates) {
        text.append(object(CERTIFICATE, certificate.getEncoded()));
      }
      if (key != null) {
        text.append(object(KEY, key.getEncoded()));
      }
    } catch (CertificateEncodingException e) {
      throw new IOException("cannot encode " + file, e);
    }
    DurableFiles.write(file, text.toString().getBytes(US_ASCII), permissions);
  }

  private static String object(String type, byte[] encoded) {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
    return "-----BEGIN " + type + "-----\n" + lines + "\n-----END " + type + "-----\n";
  }
}
