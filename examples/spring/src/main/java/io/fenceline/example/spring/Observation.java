package io.fenceline.example.spring;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;

@Entity
@Table(name = "observations")
class Observation extends GuardedEntity {
  @Id String id;
  String patient;
  String scope;
  double value;

  /** The fields are "patient,scope,number". */
  static Observation of(String id, String line) {
    String[] fields = line.split(",", -1);
    Observation observation = new Observation();
    observation.id = id;
    observation.patient = fields[0];
    observation.scope = fields[1];
    observation.value = Double.parseDouble(fields[2]);
    return observation;
  }

  String line() {
    return scope + "," + id + "," + value + "\n";
  }
}
