package io.fenceline.spring.clinic;

import org.springframework.data.jpa.repository.JpaRepository;

public interface Charts extends JpaRepository<Chart, String> {}
