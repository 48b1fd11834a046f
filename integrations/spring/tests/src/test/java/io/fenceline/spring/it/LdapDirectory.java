package io.fenceline.spring.it;

import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import java.net.InetAddress;

/** An LDAP server from which Keycloak imports users, with their patient ids. */
final class LdapDirectory implements AutoCloseable {
  private static final String BASE = "o=exchange";

  /** The path of Keycloak's provider for it, in the admin API. */
  final String provider;

  private final InMemoryDirectoryServer server;

  LdapDirectory(Keycloak keycloak) throws Exception {
    var config = new InMemoryDirectoryServerConfig(BASE);
    config.setListenerConfigs(
        InMemoryListenerConfig.createLDAPConfig("ldap", InetAddress.getLoopbackAddress(), 0, null));
    server = new InMemoryDirectoryServer(config);
    server.add("dn: " + BASE, "objectClass: organization", "o: exchange");
    server.startListening();
    keycloak.admin(
        "POST",
        "/components",
        """
        {"id":"directory","name":"directory","providerId":"ldap","providerType":"org.keycloak.storage.UserStorageProvider",
         "config":{"connectionUrl":["ldap://127.0.0.1:%d"],"usersDn":["%s"],"vendor":["other"],"authType":["none"],
          "editMode":["READ_ONLY"],"userObjectClasses":["inetOrgPerson"],"usernameLDAPAttribute":["uid"],
          "rdnLDAPAttribute":["uid"],"uuidLDAPAttribute":["entryUUID"]}}
        """
            .formatted(server.getListenPort(), BASE));
    provider = "/components/directory";
    keycloak.admin(
        "POST",
        "/components",
        """
        {"name":"patient","parentId":"directory","providerId":"user-attribute-ldap-mapper",
         "providerType":"org.keycloak.storage.ldap.mappers.LDAPStorageMapper",
         "config":{"ldap.attribute":["uid"],"user.model.attribute":["patient"],"read.only":["true"]}}
        """);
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
        "sn: B");
  }

  void delete(String name) throws Exception {
    server.delete(entry(name));
  }

  @Override
  public void close() {
    server.close();
  }

  private static String entry(String name) {
    return "uid=" + name + "," + BASE;
  }
}
