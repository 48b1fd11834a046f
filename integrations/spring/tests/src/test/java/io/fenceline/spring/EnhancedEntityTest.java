package io.fenceline.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.spring.app.Note;
import org.hibernate.bytecode.enhance.spi.DefaultEnhancementContext;
import org.hibernate.bytecode.internal.BytecodeProviderInitiator;
import org.hibernate.engine.spi.SelfDirtinessTracker;
import org.junit.jupiter.api.Test;

class EnhancedEntityTest {
  @Test
  void anEntityCanBeEnhancedThoughItsSuperclassIsNot() throws Exception {
    byte[] plain;
    try (var file = Note.class.getResourceAsStream("Note.class")) {
      plain = file.readAllBytes();
    }
    byte[] enhanced =
        BytecodeProviderInitiator.buildDefaultBytecodeProvider()
            .getEnhancer(new DefaultEnhancementContext())
            .enhance(Note.class.getName(), plain);
    var loader =
        new ClassLoader(Note.class.getClassLoader()) {
          Class<?> define() {
            return defineClass(Note.class.getName(), enhanced, 0, enhanced.length);
          }
        };
    var constructor = loader.define().getDeclaredConstructor();
    constructor.setAccessible(true);
    var note = (SelfDirtinessTracker) constructor.newInstance();
    note.$$_hibernate_trackChange("body");
    note.$$_hibernate_clearDirtyAttributes();
    assertThat(note.$$_hibernate_getDirtyAttributes()).isEmpty();
  }
}
