package io.fenceline.api;

import com.google.common.net.InetAddresses;
import io.fenceline.base.Addresses;
import io.fenceline.log.CredentialRecord;
import io.fenceline.log.CredentialRecords;
import io.fenceline.protocol.Credential;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes up a renewal of the node's certificate from its disk, and has the log record its end. */
final class OwnCertificate {
  private static final Logger LOG = LoggerFactory.getLogger(OwnCertificate.class);

  private final ServerConfig config;
  private final CredentialRecords records;
  private final Buffer key;
  private Credential credential;
  private byte[] lastRead;
  private volatile KeyCertOptions forTls;

  OwnCertificate(ServerConfig config, Credential credential, CredentialRecords records)
      throws IOException {
    this.config = config;
    this.credential = credential;
    this.records = records;
    key = Buffer.buffer(Files.readAllBytes(config.keys().resolve(Credential.KEY_FILE)));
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

  private KeyCertOptions options() {
    return new PemKeyCertOptions().setKeyValue(key).setCertValue(Buffer.buffer(lastRead));
  }

  private Path file() {
    return config.keys().resolve(Credential.CERTIFICATE_FILE);
  }
}
