package io.steadytail.cli.secure;

import io.netty.util.NetUtil;
import io.steadytail.core.TextFiles;
import io.steadytail.server.config.Values;
import io.steadytail.server.security.SecretFiles;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.SignatureException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.SNIHostName;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority, kept in a folder as {@code ca.pem} and {@code ca.key}. */
public final class Authority {
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);
  private static final Duration CERTIFICATE_LIFE = Duration.ofDays(825);

  private final Path folder;

  private Authority(Path folder) {
    this.folder = folder;
  }

  /** Uses the authority in the folder, or makes one. */
  public static Authority in(Path folder) throws IOException, GeneralSecurityException {
    if (!Files.exists(folder.resolve("ca.pem"))) {
      if (Files.exists(folder.resolve("ca.key"), LinkOption.NOFOLLOW_LINKS)) {
        throw new IOException(
            folder
                + " has ca.key but not ca.pem. Copy that back, or use an empty folder for a new authority");
      }
      create(folder);
      System.out.println("Made a new authority in " + folder);
    }
    return new Authority(folder);
  }

  /** Makes one, in a folder that has none. */
  public static Authority create(Path folder) throws IOException, GeneralSecurityException {
    var authority = new Authority(folder);
    KeyPair keys = newKeys();
    var name = new X500Name("CN=Steadytail authority " + UUID.randomUUID());
    var draft =
        draft(name, name, keys.getPublic(), AUTHORITY_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    authority.save("ca", sign(draft, keys.getPrivate()), keys.getPrivate());
    return authority;
  }

  /**
   * Writes {@code NAME.pem} and {@code NAME.key}.
   *
   * @param node false for a gateway, whose certificate proves nothing to a node
   */
  public void issue(String name, List<String> hosts, boolean node)
      throws IOException, GeneralSecurityException {
    if (Values.name(name).equalsIgnoreCase("ca")) {
      throw new IllegalArgumentException("the name 'ca' is the authority's own");
    }
    if (node) {
      hosts.forEach(Authority::requireDiallable);
    }
    var own = read("ca.pem", X509CertificateHolder.class);
    PrivateKey signer =
        new JcaPEMKeyConverter().getPrivateKey(read("ca.key", PrivateKeyInfo.class));
    KeyPair keys = newKeys();
    var subject = new X500Name((node ? "OU=" + Tls.NODE_UNIT + "," : "") + "CN=" + name);
    var names = new GeneralNames(hosts.stream().map(Authority::nameOf).toArray(GeneralName[]::new));
    KeyPurposeId[] purposes =
        node
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth};
    var issuerId =
        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(own.getSubjectPublicKeyInfo());
    var draft =
        draft(own.getSubject(), subject, keys.getPublic(), CERTIFICATE_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.authorityKeyIdentifier, false, issuerId)
            .addExtension(Extension.subjectAlternativeName, false, names);
    X509CertificateHolder signed = sign(draft, signer);
    requireSignedBy(own, signed);
    save(name, signed, keys.getPrivate());
  }

  /** Java's TLS matches no certificate to any other name. */
  private static void requireDiallable(String host) {
    if (nameOf(host).getTagNo() == GeneralName.dNSName) {
      try {
        var _ = new SNIHostName(host.replaceFirst("^\\*\\.", ""));
      } catch (IllegalArgumentException illegal) {
        throw new IllegalArgumentException(
            "with TLS, a node's host has only letters, digits and hyphens between its dots",
            illegal);
      }
    }
  }

  private void requireSignedBy(X509CertificateHolder own, X509CertificateHolder signed)
      throws IOException, GeneralSecurityException {
    var converter = new JcaX509CertificateConverter();
    try {
      converter.getCertificate(signed).verify(converter.getCertificate(own).getPublicKey());
    } catch (SignatureException | InvalidKeyException mismatch) {
      throw new IOException(
          folder.resolve("ca.key") + " is not the key of the first certificate in ca.pem",
          mismatch);
    }
  }

  private static GeneralName nameOf(String host) {
    Values.host(host.replaceFirst("^\\*\\.", ""));
    boolean address = NetUtil.createByteArrayFromIpAddressString(host) != null;
    return new GeneralName(address ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  /** It is valid from yesterday, for machines whose clocks are behind. */
  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, PublicKey key, Duration life)
      throws IOException, GeneralSecurityException {
    Instant start = Instant.now().minus(Duration.ofDays(1));
    var serial = new BigInteger(127, new SecureRandom());
    return new JcaX509v3CertificateBuilder(
            issuer, serial, Date.from(start), Date.from(start.plus(life)), subject, key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey signer)
      throws GeneralSecurityException {
    try {
      return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer));
    } catch (OperatorCreationException cause) {
      throw new GeneralSecurityException(cause);
    }
  }

  private void save(String name, X509CertificateHolder certificate, PrivateKey key)
      throws IOException {
    SecretFiles.update(folder.resolve(name + ".key"), pem(new JcaPKCS8Generator(key, null)));
    Files.writeString(folder.resolve(name + ".pem"), pem(certificate));
  }

  private static String pem(Object content) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }

  private <T> T read(String name, Class<T> kind) throws IOException {
    String pem = TextFiles.stripLines(TextFiles.read(folder.resolve(name)));
    try (var parser = new PEMParser(new StringReader(pem))) {
      Object content = parser.readObject();
      if (!kind.isInstance(content)) {
        throw new IOException(folder.resolve(name) + " was not written by 'steadytail certs'");
      }
      return kind.cast(content);
    }
  }
}
