package io.fenceline.spring.clinic;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Cacheable;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import org.hibernate.annotations.Cache;
import org.hibernate.annotations.CacheConcurrencyStrategy;

/** It is kept in the second-level cache. */
@Entity
@Table(name = "profile")
@Cacheable
@Cache(usage = CacheConcurrencyStrategy.READ_WRITE)
public class Card extends GuardedEntity {
  @Id public String id;
  public String body;
}
