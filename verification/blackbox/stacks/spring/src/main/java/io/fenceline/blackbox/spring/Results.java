package io.fenceline.blackbox.spring;

import org.springframework.data.domain.Page;
import org.springframework.data.domain.Pageable;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.Modifying;
import org.springframework.data.jpa.repository.NativeQuery;

interface Results extends JpaRepository<Result, String> {
  Page<Result> findByWardOrderBySlot(String ward, Pageable page);

  @Modifying
  @NativeQuery(
      """
      INSERT INTO results VALUES (:ward || :slot, :ward, :slot, :version, false, ARRAY[:ticket])
      ON CONFLICT (id) DO UPDATE
      SET version = excluded.version, viewed = false, tickets = excluded.tickets
      """)
  void upsert(String ward, int slot, int version, String ticket);
}
