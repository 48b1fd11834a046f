package io.fenceline.protocol;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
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

/**
 * A cluster's certificate authority. Its certificates do not expire, so that no wrong wall clock
 * can cut a fleet off; a credential ends when it is withdrawn.
 */
public final class Authority {
  public static final String CERTIFICATE_FILE = Credential.AUTHORITY_FILE;
  public static final String KEY_FILE = "authority-key.pem";

  private static final Instant NOT_BEFORE = Instant.parse("1970-01-01T00:00:00Z");

  /** RFC 5280's value for "no well-defined expiration date". */
  private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");

  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509Certificate certificate;
  private final PrivateKey key;

  private Authority(X509Certificate certificate, PrivateKey key) {
    this.certificate = certificate;
    this.key = key;
  }

  public static Authority create() {
    try {
      KeyPair keys = newKeys();
      X500Name name = new X500Name("CN=Fenceline authority " + Long.toHexString(RANDOM.nextLong()));
      X509v3CertificateBuilder draft =
          draft(name, name, keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new Authority(sign(draft, keys.getPrivate()), keys.getPrivate());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate authority", e);
    }
  }

  public static Authority load(Path directory) throws IOException {
    X509Certificate certificate = Pem.readCertificate(directory.resolve(CERTIFICATE_FILE));
    return new Authority(certificate, Pem.readKey(directory.resolve(KEY_FILE), certificate));
  }

  /** Writes two PEM files. Only the owner can read the key. */
  public void save(Path directory) throws IOException {
    Pem.write(directory.resolve(CERTIFICATE_FILE), certificate);
    Pem.write(directory.resolve(KEY_FILE), key);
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
    return issue(Credential.Role.NODE, name, hosts);
  }

  /** Issues the credential of a host's agent. */
  public Credential issueHost(String name) {
    return issue(Credential.Role.HOST, name, List.of());
  }

  private Credential issue(Credential.Role role, String name, Collection<String> hosts) {
    KeyPurposeId[] purposes =
        switch (role) {
          case NODE ->
              new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
          case HOST -> new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
        };
    try {
      KeyPair keys = newKeys();
      X500Name issuer = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
      X509v3CertificateBuilder draft =
          draft(issuer, Identity.subject(role, name), keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      if (!hosts.isEmpty()) {
        GeneralName[] names =
            hosts.stream().distinct().map(Authority::generalName).toArray(GeneralName[]::new);
        draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      }
      return new Credential(certificate, sign(draft, key), keys.getPrivate());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue a credential for " + name, e);
    }
  }

  private static GeneralName generalName(String host) {
    boolean literal = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(literal ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, PublicKey key)
      throws GeneralSecurityException, IOException {
    BigInteger serial = new BigInteger(95, RANDOM).setBit(94);
    return new JcaX509v3CertificateBuilder(
            issuer, serial, Date.from(NOT_BEFORE), Date.from(NOT_AFTER), subject, key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(draft.build(new JcaContentSignerBuilder(Pem.SIGNATURE).build(key)));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }
}
