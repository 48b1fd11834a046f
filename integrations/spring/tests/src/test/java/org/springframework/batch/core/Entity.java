package org.springframework.batch.core;

/** Stands in for Spring Batch's executions of jobs and steps. */
public class Entity {
  /** Stands in for Spring Batch's class. */
  public record ExitStatus(String getExitCode, String getExitDescription) {}

  private ExitStatus exitStatus;

  public ExitStatus getExitStatus() {
    return exitStatus;
  }

  public void setExitStatus(ExitStatus status) {
    exitStatus = status;
  }
}
