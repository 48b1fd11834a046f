package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.sink.HandOff;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.core.task.TaskDecorator;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;

/** Carries a thread's work into the tasks that it gives to Spring's executors and schedulers. */
final class TaskWork implements BeanPostProcessor {
  private static final String DECORATOR = "taskDecorator";

  private final Supplier<Guard> guard;

  TaskWork(Supplier<Guard> guard) {
    this.guard = guard;
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String name) {
    if (bean instanceof ThreadPoolTaskExecutor executor) {
      executor.setTaskDecorator(around(bean));
    } else if (bean instanceof SimpleAsyncTaskExecutor executor) {
      executor.setTaskDecorator(around(bean));
    } else if (bean instanceof ThreadPoolTaskScheduler scheduler) {
      scheduler.setTaskDecorator(around(bean));
    }
    return bean;
  }

  /** Keeps the application's own decorator, for which Spring has no getter. */
  private TaskDecorator around(Object executor) {
    Object own = new DirectFieldAccessor(executor).getPropertyValue(DECORATOR);
    return task ->
        carry(
            own instanceof TaskDecorator decorator ? decorator.decorate(task) : task,
            task instanceof Future);
  }

  /** A scheduled task is decorated once, so the work is made afresh for each run. */
  private Runnable carry(Runnable task, boolean isFuture) {
    Work submitter = Work.orNull();
    Permit permit = Permit.current();
    // The guard has dealt with the code inside a future, which a refusal must complete.
    Runnable held = Work.isInEffect() && !isFuture ? HandOff.runnable(task) : task;
    return () -> {
      try (Permit.Scope work = Work.ofTask(guard.get(), submitter, permit).enterUntilEnd()) {
        held.run();
      }
    };
  }
}
