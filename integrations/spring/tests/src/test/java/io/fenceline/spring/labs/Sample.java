package io.fenceline.spring.labs;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;

@Entity
public class Sample extends GuardedEntity {
  @Id public int id;
}
