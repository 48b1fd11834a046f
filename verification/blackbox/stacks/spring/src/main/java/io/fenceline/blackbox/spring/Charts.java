package io.fenceline.blackbox.spring;

import java.util.List;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.stereotype.Component;

@Component
class Charts {
  private final Notes notes;

  Charts(Notes notes) {
    this.notes = notes;
  }

  @Cacheable(cacheNames = "charts", unless = "#result.isEmpty()")
  public List<String> of(String patient) {
    return notes.findByPatient(patient).stream().map(note -> note.body).toList();
  }
}
