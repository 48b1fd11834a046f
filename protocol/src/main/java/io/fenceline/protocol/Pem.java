package io.fenceline.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** Certificates and P-256 keys as PEM files. */
final class Pem {
  static final String SIGNATURE = "SHA256withECDSA";

  private Pem() {}

  static X509Certificate readCertificate(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    } catch (NoSuchFileException e) {
      throw new IOException("the certificate " + file + " is missing", e);
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is damaged or is not a PEM certificate", e);
    }
  }

  /** Reads the private key that belongs to {@code certificate}. */
  static PrivateKey readKey(Path file, X509Certificate certificate) throws IOException {
    try (Reader in = Files.newBufferedReader(file, US_ASCII);
        PemReader reader = new PemReader(in)) {
      PemObject pem = reader.readPemObject();
      PrivateKey key =
          KeyFactory.getInstance("EC")
              .generatePrivate(
                  new PKCS8EncodedKeySpec(pem == null ? new byte[0] : pem.getContent()));
      Signature signature = Signature.getInstance(SIGNATURE);
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signed)) {
        throw new GeneralSecurityException("it does not match the certificate beside it");
      }
      return key;
    } catch (NoSuchFileException e) {
      throw new IOException("the private key " + file + " is missing", e);
    } catch (GeneralSecurityException | IOException | IllegalStateException e) {
      throw new IOException("cannot use the private key " + file + ": " + e.getMessage(), e);
    }
  }

  static void write(Path file, X509Certificate certificate) throws IOException {
    try {
      write(file, new PemObject("CERTIFICATE", certificate.getEncoded()), "rw-r--r--");
    } catch (CertificateEncodingException e) {
      throw new IOException("cannot encode " + file, e);
    }
  }

  static void write(Path file, PrivateKey key) throws IOException {
    write(file, new PemObject("PRIVATE KEY", key.getEncoded()), "rw-------");
  }

  private static void write(Path file, PemObject pem, String permissions) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(pem);
    }
    Path directory = Files.createDirectories(file.toAbsolutePath().resolve("..").normalize());
    Path partial = Files.createTempFile(directory, "pem", ".tmp");
    Files.writeString(partial, text.toString(), US_ASCII, WRITE, SYNC);
    Files.setPosixFilePermissions(partial, PosixFilePermissions.fromString(permissions));
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }
}
