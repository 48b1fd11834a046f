package io.fenceline.spring.bench;

import io.fenceline.spring.EncryptedAs;
import io.fenceline.spring.EncryptedText;
import io.fenceline.spring.NoPatientData;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.util.List;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** The same rows as {@link Lab}'s, in a plain table with an encrypted column. */
@RestController
public class Letters {
  @Entity
  @Table(name = "letter")
  public static class Letter {
    @Id public String id;
    @NoPatientData public String patient;

    @EncryptedAs("letter.body")
    private EncryptedText body;

    public String getBody() {
      return EncryptedText.open(body);
    }
  }

  interface Stored extends JpaRepository<Letter, String> {
    List<Letter> findByPatient(String patient);
  }

  private final Stored letters;
  private final Lab.Results results;

  Letters(Stored letters, Lab.Results results) {
    this.letters = letters;
    this.results = results;
  }

  @PostMapping("/letters/{patient}")
  @Transactional
  void copy(@PathVariable String patient) {
    for (Lab.Result result : results.findByPatient(patient)) {
      var letter = new Letter();
      letter.id = result.id;
      letter.patient = patient;
      letter.body = EncryptedText.of(result.body, result.tickets());
      letters.save(letter);
    }
  }

  @GetMapping("/letters/{patient}")
  List<Letter> read(@PathVariable String patient) {
    return letters.findByPatient(patient);
  }
}
