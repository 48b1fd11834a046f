package io.fenceline.spring.labs;

import jakarta.persistence.LockModeType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.springframework.data.domain.Page;
import org.springframework.data.domain.Pageable;
import org.springframework.data.domain.ScrollPosition;
import org.springframework.data.domain.Slice;
import org.springframework.data.domain.Window;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.Lock;
import org.springframework.data.jpa.repository.Modifying;
import org.springframework.data.jpa.repository.Query;

interface Labs extends JpaRepository<Lab, Integer> {
  Slice<Lab> findByOrderById(Pageable page);

  Page<Lab> findByViewedOrderById(boolean viewed, Pageable page);

  Optional<Lab> findFirstByOrderByAmountDesc();

  Window<Lab> findFirst2ByOrderById(ScrollPosition position);

  Stream<Lab> streamByOrderById();

  boolean existsByCode(String code);

  @Lock(LockModeType.PESSIMISTIC_WRITE)
  Optional<Lab> findFirstByIdGreaterThanOrderById(int id);

  @Query(
      "SELECT l.code FROM Lab l WHERE l.amount > (SELECT avg(o.amount) FROM Lab o) ORDER BY l.id")
  List<String> codesAboveAverage();

  @Query("SELECT l FROM Lab l JOIN FETCH l.sample ORDER BY l.id")
  List<Lab> withSamples(Pageable page);

  @Query(
      "SELECT count(l) FROM Lab l LEFT JOIN Sample s ON s.id = l.sample.id WHERE s.tickets IS NULL")
  long withoutSamples();

  @Query(
      nativeQuery = true,
      value = "SELECT DISTINCT ON (sample_id) * FROM lab ORDER BY sample_id, id DESC")
  List<Lab> latestOfEachSample();

  @Query(
      nativeQuery = true,
      value = "SELECT sum(amount) FROM lab GROUP BY ROLLUP (sample_id) ORDER BY sample_id")
  List<Long> totals();

  @Modifying
  @Query("UPDATE Lab l SET l.viewed = true")
  int markAllViewed();

  @Modifying
  @Query("DELETE FROM Lab l WHERE l.amount > :amount")
  int deleteAbove(long amount);

  @Modifying
  @Query(
      nativeQuery = true,
      value =
          "UPDATE lab SET amount = 1, viewed = false, sample_id = NULL, version = 0, tickets = :tickets"
              + " WHERE (CAST(:code AS text) IS NULL OR code = :code)")
  int reset(String code, String[] tickets);

  @Modifying
  @Query(
      nativeQuery = true,
      value =
          "INSERT INTO lab (code, amount, viewed, tickets) VALUES (:code, 1, false, :tickets)"
              + " ON CONFLICT (code) DO NOTHING")
  int addIfAbsent(String code, String[] tickets);

  @Modifying
  @Query(
      nativeQuery = true,
      value =
          "INSERT INTO lab (code, amount, viewed, tickets) VALUES (:code, 1, false, :tickets)"
              + " ON CONFLICT (code) DO UPDATE SET amount = lab.amount + 1, tickets = excluded.tickets")
  int tally(String code, String[] tickets);
}
