package io.fenceline.example.spring;

import java.util.Collection;
import java.util.List;
import org.springframework.data.jpa.repository.JpaRepository;

interface Observations extends JpaRepository<Observation, String> {
  List<Observation> findByPatientOrderById(String patient);

  List<Observation> findByPatientIn(Collection<String> patients);
}
