package io.fenceline.spring.clinic;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;

@Entity
public class Item extends GuardedEntity {
  @Id public String id;
  public String body;

  @ManyToOne(fetch = FetchType.LAZY)
  Chart chart;
}
