package org.springframework.batch.core.repository;

/**
 * Stands in for Spring Batch's interface, whose methods differ between versions. The starter goes
 * by its name.
 */
public interface JobRepository {
  void update(String status);
}
