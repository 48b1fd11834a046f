package io.fenceline.spring.labs;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.Version;
import org.hibernate.annotations.DynamicUpdate;

@Entity
@DynamicUpdate
public class Lab extends GuardedEntity {
  @Id
  @GeneratedValue(strategy = GenerationType.IDENTITY)
  public Integer id;

  @Version public int version;
  public String code;
  public long amount;
  public boolean viewed;

  @ManyToOne(fetch = FetchType.LAZY)
  public Sample sample;

  @Override
  public String toString() {
    return code;
  }
}
