package io.fenceline.protocol;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.RecoveryStatement;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority. Its own certificate does not end. */
public final class Authority {
  public static final String CERTIFICATE_FILE = Credential.AUTHORITY_FILE;
  public static final String KEY_FILE = "authority-key.pem";

  public static final Duration HOST_LIFETIME = Duration.ofDays(30);
  public static final Duration NODE_LIFETIME = Duration.ofDays(730);

  /** Browsers and curl check a node's dates, and a clock that is behind must not matter. */
  private static final Instant NOT_BEFORE = Instant.EPOCH;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509Certificate certificate;
  private final PrivateKey key;

  private Authority(X509Certificate certificate, PrivateKey key) {
    this.certificate = certificate;
    this.key = key;
  }

  public static Authority create() {
    try {
      KeyPair keys = HostCertificates.newKeys();
      X500Name name = new X500Name("CN=Fenceline authority " + Long.toHexString(RANDOM.nextLong()));
      X509v3CertificateBuilder draft =
          draft(name, name, newSerial(), keys.getPublic(), NOT_BEFORE, CertificateTerms.NO_END)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new Authority(sign(draft, keys.getPrivate()), keys.getPrivate());
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot make a certificate authority", e);
    }
  }

  public static Authority load(Path directory) throws IOException {
    X509Certificate certificate =
        Pem.ofCertificates(directory.resolve(CERTIFICATE_FILE)).certificate();
    return new Authority(certificate, Pem.ofKey(directory.resolve(KEY_FILE)).key(certificate));
  }

  /** Writes two PEM files. Only the owner can read the key. */
  public void save(Path directory) throws IOException {
    Pem.write(directory.resolve(CERTIFICATE_FILE), List.of(certificate), null);
    Pem.write(directory.resolve(KEY_FILE), List.of(), key);
  }

  /** Makes a {@link RecoverySignature}. */
  public ByteString signRecovery(RecoveryStatement recovery, long cluster) {
    return RecoverySignature.sign(recovery, cluster, key);
  }

  public X509Certificate certificate() {
    return certificate;
  }

  /**
   * Issues a log node's credential.
   *
   * @param hosts the DNS names and IP addresses at which HTTPS clients reach the node
   */
  public Credential issueNode(String name, Collection<String> hosts) {
    return issueNode(name, hosts, Instant.now().plus(NODE_LIFETIME));
  }

  public Credential issueNode(String name, Collection<String> hosts, Instant ends) {
    Identity node = newIdentity(Credential.Role.NODE, name);
    return issue(node, HostCertificates.newKeys(), hosts, NOT_BEFORE, ends);
  }

  /** A certificate with a later end for the same key and id, which a running node can take up. */
  public Credential renewNode(Credential node, Collection<String> hosts) {
    KeyPair keys = new KeyPair(node.certificate().getPublicKey(), node.key());
    return issue(node.identity(), keys, hosts, NOT_BEFORE, Instant.now().plus(NODE_LIFETIME));
  }

  public Credential issueFeeder(String name) {
    return issueFeeder(name, Instant.now().plus(NODE_LIFETIME));
  }

  /** It is never renewed. */
  public Credential issueFeeder(String name, Instant ends) {
    Identity feeder = newIdentity(Credential.Role.FEEDER, name);
    return issue(feeder, HostCertificates.newKeys(), List.of(), NOT_BEFORE, ends);
  }

  /** Issues the credential of a host's agent. */
  public Credential issueHost(String name) {
    Instant now = Instant.now();
    return issueHost(name, now, now.plus(HOST_LIFETIME));
  }

  /** Each renewal lasts as long as this one does. */
  public Credential issueHost(String name, Instant starts, Instant ends) {
    Identity host = newIdentity(Credential.Role.HOST, name);
    return issue(host, HostCertificates.newKeys(), List.of(), starts, ends);
  }

  private Credential issue(
      Identity identity, KeyPair keys, Collection<String> hosts, Instant starts, Instant ends) {
    try {
      X509v3CertificateBuilder draft =
          leaf(certificate, identity, 0, keys.getPublic(), starts, ends);
      if (!hosts.isEmpty()) {
        GeneralName[] names =
            hosts.stream().distinct().map(Authority::generalName).toArray(GeneralName[]::new);
        draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      }
      return new Credential(certificate, List.of(sign(draft, key)), keys.getPrivate(), null);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot issue a credential for " + identity.name(), e);
    }
  }

  static X509v3CertificateBuilder leaf(
      X509Certificate issuer,
      Identity holder,
      int generation,
      PublicKey key,
      Instant starts,
      Instant ends)
      throws GeneralSecurityException, IOException {
    KeyPurposeId[] purposes =
        switch (holder.role()) {
          case NODE, FEEDER ->
              new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
          case HOST -> new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
        };
    X500Name by = X500Name.getInstance(issuer.getSubjectX500Principal().getEncoded());
    return draft(by, holder.subject(generation), new BigInteger(holder.id(), 16), key, starts, ends)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
  }

  /** The ids of the credentials that the authority with this certificate issues. */
  public static CheckedIds ids(X509Certificate authority) {
    return new CheckedIds(authority.getSerialNumber().toString(16));
  }

  private Identity newIdentity(Credential.Role role, String name) {
    // The longest serial number that RFC 5280 allows, which is 40 hex digits.
    String random = new BigInteger(159, RANDOM).setBit(158).toString(16);
    return new Identity(role, name, ids(certificate).from(random));
  }

  private static BigInteger newSerial() {
    return new BigInteger(95, RANDOM).setBit(94);
  }

  private static GeneralName generalName(String host) {
    boolean literal = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(literal ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer,
      X500Name subject,
      BigInteger serial,
      PublicKey key,
      Instant starts,
      Instant ends)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer, serial, Date.from(starts), Date.from(ends), subject, key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(draft.build(new JcaContentSignerBuilder(Pem.SIGNATURE).build(key)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("cannot sign with that key", e);
    }
  }
}
