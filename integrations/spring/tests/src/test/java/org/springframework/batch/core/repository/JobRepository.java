package org.springframework.batch.core.repository;

import org.springframework.batch.core.Entity;

/**
 * Stands in for Spring Batch's interface, whose methods differ between versions. The starter goes
 * by its name.
 */
public interface JobRepository {
  void update(Entity execution);
}
