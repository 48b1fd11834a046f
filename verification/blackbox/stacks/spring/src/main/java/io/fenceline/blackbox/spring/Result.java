package io.fenceline.blackbox.spring;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;

@Entity
@Table(name = "results")
class Result extends GuardedEntity {
  @Id String id;
  String ward;
  int slot;
  int version;
  boolean viewed;
}
