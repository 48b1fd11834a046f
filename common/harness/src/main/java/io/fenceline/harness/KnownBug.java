package io.fenceline.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and is expected to fail because its bug is open.
 * The run fails if the test passes, or if it fails in any other way than {@link #failsWith}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's name in the README's known issues. */
  String name();

  /**
   * Text in the message of the one assertion that the bug breaks. Give that assertion a description
   * that no other has, so that a broken set-up or control cannot pass for the bug.
   */
  String failsWith();
}
