package io.fenceline.spring.it;

import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import io.fenceline.harness.FaultProxy;
import java.net.InetAddress;

/** An LDAP server from which Keycloak imports users, with their patient ids. */
final class LdapDirectory implements AutoCloseable {
  private static final String BASE = "o=exchange";

  /** The path of Keycloak's provider for it, in the admin API. */
  final String provider;

  /** Between Keycloak and the server. */
  final FaultProxy link;

  private final InMemoryDirectoryServer server;

  LdapDirectory(Keycloak keycloak) throws Exception {
    this(keycloak, false);
  }

  /**
   * With {@code alwaysRead}, Keycloak takes the patient from the directory and not from its copy.
   */
  LdapDirectory(Keycloak keycloak, boolean alwaysRead) throws Exception {
    var config = new InMemoryDirectoryServerConfig(BASE);
    config.setListenerConfigs(
        InMemoryListenerConfig.createLDAPConfig("ldap", InetAddress.getLoopbackAddress(), 0, null));
    server = new InMemoryDirectoryServer(config);
    server.add("dn: " + BASE, "objectClass: organization", "o: exchange");
    server.startListening();
    link = new FaultProxy(server.getListenPort());
    keycloak.admin(
        "POST",
        "/components",
        """
        {"id":"directory","name":"directory","providerId":"ldap","providerType":"org.keycloak.storage.UserStorageProvider",
         "config":{"connectionUrl":["ldap://127.0.0.1:%d"],"usersDn":["%s"],"vendor":["other"],"authType":["none"],
          "editMode":["READ_ONLY"],"userObjectClasses":["inetOrgPerson"],"usernameLDAPAttribute":["uid"],
          "rdnLDAPAttribute":["uid"],"uuidLDAPAttribute":["entryUUID"]}}
        """
            .formatted(link.port(), BASE));
    provider = "/components/directory";
    keycloak.admin(
        "POST",
        "/components",
        """
        {"name":"patient","parentId":"directory","providerId":"user-attribute-ldap-mapper",
         "providerType":"org.keycloak.storage.ldap.mappers.LDAPStorageMapper",
         "config":{"ldap.attribute":["sn"],"user.model.attribute":["patient"],"read.only":["true"],
          "always.read.value.from.ldap":["%b"]}}
        """
            .formatted(alwaysRead));
  }

  /** The name is also the password and the patient's id. */
  void add(String name) throws Exception {
    server.add(
        "dn: " + entry(name),
        "objectClass: inetOrgPerson",
        "uid: " + name,
        "userPassword: " + name,
        "mail: " + name + "@example.org",
        "cn: A",
        "sn: " + name);
  }

  /** Keycloak's imported copy keeps the former id. */
  void link(String name, String patient) throws Exception {
    server.modify(entry(name), new Modification(ModificationType.REPLACE, "sn", patient));
  }

  /** From now on, it closes every connection. */
  void stop() {
    server.close();
  }

  void delete(String name) throws Exception {
    server.delete(entry(name));
  }

  @Override
  public void close() {
    link.close();
    stop();
  }

  private static String entry(String name) {
    return "uid=" + name + "," + BASE;
  }
}
