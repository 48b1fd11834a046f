package io.fenceline.spring.ward;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.CascadeType;
import jakarta.persistence.Embeddable;
import jakarta.persistence.Embedded;
import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.Id;
import jakarta.persistence.JoinColumn;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.Table;
import java.util.List;
import org.hibernate.annotations.DynamicUpdate;

/** Several mappings of the tables person and stay. */
final class Rows {
  private Rows() {}

  @Entity(name = "Person")
  @DynamicUpdate
  public static class Person extends GuardedEntity {
    @Id String id;
    String name;

    @OneToMany(mappedBy = "person", cascade = CascadeType.PERSIST)
    List<Stay> stays;

    public String name() {
      return name;
    }
  }

  @Entity(name = "Stay")
  public static class Stay extends GuardedEntity {
    @Id String id;

    @ManyToOne(fetch = FetchType.LAZY, cascade = CascadeType.ALL)
    Person person;
  }

  /** Its collection owns the join column. */
  @Entity(name = "Owner")
  @Table(name = "person")
  public static class Owner extends GuardedEntity {
    @Id String id;

    @OneToMany(cascade = CascadeType.ALL)
    @JoinColumn(name = "person_id")
    List<Booking> bookings;
  }

  @Entity(name = "Booking")
  @Table(name = "stay")
  public static class Booking extends GuardedEntity {
    @Id String id;
  }

  @Embeddable
  public static class Subject {
    @ManyToOne(fetch = FetchType.LAZY)
    Person person;
  }

  @Entity(name = "Encounter")
  @Table(name = "stay")
  public static class Encounter extends GuardedEntity {
    @Id String id;
    @Embedded Subject subject;
  }

  @Entity(name = "PlainPerson")
  @Table(name = "person")
  public static class PlainPerson {
    @Id String id;
    String name;
  }
}
