package io.fenceline.keycloak;

import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;

/** What was live when one scope of a consent was imported: see {@link Imports}. */
@Entity
@Table(name = "FENCELINE_IMPORT")
public class ImportEntity {
  @Id
  @Column(name = "ID")
  String id = "";

  /** Or {@link io.fenceline.client.ApiProtocol#NO_TICKET}. */
  @Column(name = "TICKET")
  String ticket = "";

  protected ImportEntity() {}

  ImportEntity(String id, String ticket) {
    this.id = id;
    this.ticket = ticket;
  }
}
