package io.fenceline.spring.clinic;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.OneToMany;
import jakarta.persistence.OrderBy;
import java.util.List;

@Entity
public class Chart extends GuardedEntity {
  @Id public String id;
  public String body;

  @OneToMany(mappedBy = "chart")
  @OrderBy("id")
  List<Item> items;

  public Chart() {}

  Chart(String id, String body) {
    this.id = id;
    this.body = body;
  }

  /** A lazy reference loads the row only for a method. */
  public String text() {
    return body;
  }
}
