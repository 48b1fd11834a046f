package io.fenceline.spring.app;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;

/** Its table has no tickets, so only the transaction knows under which it was written. */
@Entity
public class Visit {
  @Id public String id;

  protected Visit() {}

  Visit(String id) {
    this.id = id;
  }
}
