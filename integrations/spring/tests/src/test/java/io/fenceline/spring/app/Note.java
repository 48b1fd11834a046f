package io.fenceline.spring.app;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;

@Entity
public class Note extends GuardedEntity {
  @Id public String id;
  public String patient;
  public String body;

  protected Note() {}

  public Note(String id, String patient, String body) {
    this.id = id;
    this.patient = patient;
    this.body = body;
  }
}
