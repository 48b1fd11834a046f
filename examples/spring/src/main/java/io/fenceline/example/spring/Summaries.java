package io.fenceline.example.spring;

import java.util.Optional;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.data.jpa.repository.JpaRepository;

interface Summaries extends JpaRepository<Summary, String> {
  /** Many apps share one entry, and each hit is checked for the app that asks. */
  @Cacheable(cacheNames = "summaries", unless = "#result == null")
  Optional<Summary> findByPatient(String patient);
}
