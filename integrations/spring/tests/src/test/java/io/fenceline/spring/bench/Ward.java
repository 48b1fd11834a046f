package io.fenceline.spring.bench;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.Version;
import java.util.Map;
import org.springframework.data.domain.Page;
import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Pageable;
import org.springframework.data.domain.Sort;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.Query;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/**
 * Pages that no change was tuned on: a search with a total, a record with its parent, and an edit.
 */
@RestController
public class Ward {
  @Entity(name = "Stay")
  public static class Stay extends GuardedEntity {
    @Id public Integer id;
    public String reason;
  }

  @Entity(name = "Dose")
  public static class Dose extends GuardedEntity {
    @Id public String id;
    @Version int version;

    @ManyToOne(fetch = FetchType.LAZY)
    Stay stay;

    public String drug;
    public int amount;
  }

  interface Doses extends JpaRepository<Dose, String> {
    Page<Dose> findByStayIdAndDrugContainingIgnoreCase(int stay, String drug, Pageable page);

    @Query("SELECT d FROM Dose d JOIN FETCH d.stay WHERE d.id = :id")
    Dose withStay(String id);
  }

  private final Doses doses;

  Ward(Doses doses) {
    this.doses = doses;
  }

  @GetMapping("/stays/{stay}/doses")
  Map<String, Object> search(@PathVariable int stay, String drug) {
    var page =
        doses.findByStayIdAndDrugContainingIgnoreCase(
            stay, drug, PageRequest.of(1, 5, Sort.by("id")));
    return Map.of("total", page.getTotalElements(), "doses", page.getContent());
  }

  @GetMapping("/doses/{id}")
  @Transactional(readOnly = true)
  String show(@PathVariable String id) {
    Dose dose = doses.withStay(id);
    return dose.drug + " for " + dose.stay.reason;
  }

  @PostMapping("/doses/{id}")
  @Transactional
  String edit(@PathVariable String id) {

    Dose dose = doses.findById(id).orElseThrow();
    dose.amount++;
    dose.carry(dose.tickets());
    return "saved " + dose.id;
  }
}
