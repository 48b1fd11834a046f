package io.fenceline.api;

import com.google.common.net.InetAddresses;
import io.fenceline.base.Addresses;
import io.fenceline.log.CredentialRecord;
import io.fenceline.log.CredentialRecords;
import io.fenceline.protocol.Credential;
import io.vertx.core.net.KeyCertOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes up a renewal of the node's certificate from its disk, and has the log record its end. */
final class OwnCertificate {
  private static final Logger LOG = LoggerFactory.getLogger(OwnCertificate.class);

  private final ServerConfig config;
  private final CredentialRecords records;

  private Credential credential;
  private byte[] lastRead;
  private volatile KeyCertOptions forTls;

  OwnCertificate(ServerConfig config, Credential credential, CredentialRecords records)
      throws IOException {
    this.config = config;
    this.credential = credential;
    this.records = records;

    lastRead = Files.readAllBytes(file());
    forTls = options();
  }

  /** Another object after each renewal. Any thread may ask. */
  KeyCertOptions forTls() {
    return forTls;
  }

  /** Reads the disk. One thread calls it periodically. */
  void refresh() {
    try {
      byte[] now = Files.readAllBytes(file());
      if (!Arrays.equals(now, lastRead)) {
        lastRead = now;
        takeUp(Credential.load(config.keys()));
      }
    } catch (IOException e) {
      LOG.debug("keeping the certificate in use: {}", e.getMessage());
    }
    CredentialRecord record =
        new CredentialRecord(
            credential.id(),
            CredentialRecord.NODE,
            config.name(),
            credential.terms().ends(),
            0,
            agentAddress());
    records.keep(record, () -> !records.find(record.id()).equals(Optional.of(record)));
  }

  private void takeUp(Credential read) {
    if (read.identity().equals(credential.identity())
        && read.terms().key().equals(credential.terms().key())) {
      credential = read;
      forTls = options();
      LOG.info("The node's certificate now ends at {}", read.terms().ends());
    } else {
      LOG.warn("{} is another credential, which needs a restart", file());
    }
  }

  private String agentAddress() {
    InetSocketAddress listen = Addresses.parse(config.agentListen());
    String host = listen.getHostString();
    boolean wildcard =
        InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isAnyLocalAddress();
    String reached = wildcard ? Addresses.parse(config.peerAddress()).getHostString() : host;
    return Addresses.format(InetSocketAddress.createUnresolved(reached, listen.getPort()));
  }

  /** From PEM, Vert.x would make a PKCS12 store, and encrypting that delays every start. */
  private KeyCertOptions options() {
    try {
      char[] noPassword = {};
      KeyStore inMemory = KeyStore.getInstance("JKS");
      inMemory.load(null, null);
      inMemory.setKeyEntry(
          "node", credential.key(), noPassword, credential.chain().toArray(X509Certificate[]::new));
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(inMemory, noPassword);
      return KeyCertOptions.wrap(keys);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot set up TLS for " + credential.name(), e);
    }
  }

  private Path file() {
    return config.keys().resolve(Credential.CERTIFICATE_FILE);
  }
}
