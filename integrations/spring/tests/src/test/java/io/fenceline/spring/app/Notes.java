package io.fenceline.spring.app;

import java.util.List;
import org.springframework.data.jpa.repository.JpaRepository;

public interface Notes extends JpaRepository<Note, String> {
  List<Note> findByPatientOrderById(String patient);
}
