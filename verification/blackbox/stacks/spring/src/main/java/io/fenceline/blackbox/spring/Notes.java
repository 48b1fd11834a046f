package io.fenceline.blackbox.spring;

import java.util.List;
import org.springframework.data.jpa.repository.JpaRepository;

interface Notes extends JpaRepository<Note, String> {
  List<Note> findByPatient(String patient);
}
