package io.fenceline.blackbox.spring;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.util.UUID;

@Entity
@Table(name = "notes")
class Note extends GuardedEntity {
  @Id String id;
  String patient;
  String body;

  static Note of(String patient, String body) {
    Note note = new Note();
    note.id = UUID.randomUUID().toString();
    note.patient = patient;
    note.body = body;
    return note;
  }
}
