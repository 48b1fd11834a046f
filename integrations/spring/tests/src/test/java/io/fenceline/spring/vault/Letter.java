package io.fenceline.spring.vault;

import io.fenceline.spring.EncryptedAs;
import io.fenceline.spring.EncryptedText;
import io.fenceline.spring.NoPatientData;
import jakarta.persistence.Cacheable;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.Id;
import jakarta.persistence.Version;
import java.util.UUID;

@Entity
@Cacheable
public class Letter {
  @Id @GeneratedValue public UUID id;
  @Version public Integer version;
  @NoPatientData public boolean viewed;

  @EncryptedAs("letter.body")
  EncryptedText body;

  public String getBody() {
    return EncryptedText.open(body);
  }

  public void setBody(String text) {
    body = EncryptedText.of(text);
  }
}
