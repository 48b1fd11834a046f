package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.sink.HandOff;
import io.fenceline.guard.spi.TaskOwner;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.Advised;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.core.task.TaskDecorator;
import org.springframework.core.task.support.TaskExecutorAdapter;
import org.springframework.scheduling.TaskScheduler;
import org.springframework.scheduling.Trigger;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;

/** Carries a thread's work into the tasks that it gives to Spring's executors and schedulers. */
final class TaskWork implements BeanPostProcessor {
  private static final String DECORATOR = "taskDecorator";

  /** It runs a whole queue, whose tasks the guard has followed one by one. */
  private static final String SHARED_WORKER =
      "com.google.common.util.concurrent.SequentialExecutor$QueueWorker";

  private final Supplier<Guard> guard;
  private final Supplier<Reads> reads;

  TaskWork(Supplier<Guard> guard, Supplier<Reads> reads) {
    this.guard = guard;
    this.reads = reads;
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String name) {
    if (bean instanceof ThreadPoolTaskExecutor executor) {
      executor.setTaskDecorator(around(bean));
    } else if (bean instanceof SimpleAsyncTaskExecutor executor) {
      executor.setTaskDecorator(around(bean));
    } else if (bean instanceof ThreadPoolTaskScheduler scheduler) {
      scheduler.setTaskDecorator(around(bean));
    } else if (bean instanceof TaskExecutorAdapter executor) {
      executor.setTaskDecorator(around(bean));
    }
    return bean;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (bean instanceof Advised proxy) {
      new AsyncMethods(guard).follow(proxy);
    }
    return bean instanceof TaskScheduler ? Proxies.around(bean, this::schedule) : bean;
  }

  /**
   * A task is wrapped here, and scheduled outside all work, since a scheduler may decorate it only
   * when it is due. Each run of a recurring one starts from its submitter's tickets, and not from
   * those of the run before.
   */
  private @Nullable Object schedule(MethodInvocation call) throws Throwable {
    Object[] arguments = call.getArguments();
    String method = call.getMethod().getName();
    boolean recurs =
        method.equals("scheduleAtFixedRate")
            || method.equals("scheduleWithFixedDelay")
            || (method.equals("schedule") && arguments[1] instanceof Trigger);
    if (!recurs && !method.equals("schedule")) {
      return call.proceed();
    }
    Runnable task = (Runnable) arguments[0];
    if (!recurs) {
      arguments[0] = carry(task, mayBeRefused() && Futures.isOrWraps(task));
      return Work.proceedOutside(call);
    }
    Supplier<Work> runs = Work.ofRuns(guard.get());
    Runnable held = Work.isInEffect() ? HandOff.runnable(task) : task;
    arguments[0] =
        (Runnable)
            () -> {
              Work decorated = Work.orNull();
              if (decorated != null) {
                decorated.becomeTimer();
              }
              try (Permit.Scope work = runs.get().enterUntilEnd()) {
                held.run();
              }
            };
    return Work.proceedOutside(call);
  }

  /** Keeps the application's own decorator, for which Spring has no getter. */
  private TaskDecorator around(Object executor) {
    Object own = new DirectFieldAccessor(executor).getPropertyValue(DECORATOR);
    return task -> {
      Runnable decorated = own instanceof TaskDecorator decorator ? decorator.decorate(task) : task;
      return task.getClass().getName().equals(SHARED_WORKER)
          ? Giver.forEveryone(decorated)
          : carry(decorated, mayBeRefused() && Futures.isOrWraps(task));
    };
  }

  /** Any other task always starts, so a request need not pay for the search for a future. */
  private static boolean mayBeRefused() {
    Work work = Work.orNull();
    return Work.isInEffect() || (work != null && work.isForListener());
  }

  private Runnable carry(Runnable task, boolean isFuture) {
    Work current = Work.orNull();
    if (current == null && Permit.current() == null && !reads.get().isStartingThread()) {
      // This thread may run a task that nobody follows, whose work would never hear of a read.
      return Giver.forEveryone(task);
    }
    // Spring schedules a trigger's next run from inside the last.
    boolean isTimer = current != null && current.isTimer();
    Work submitter = isTimer ? null : current;
    Permit permit = isTimer ? null : Permit.current();
    // The guard has dealt with the code inside a future, which a refusal must complete.
    Runnable held = Work.isInEffect() && !isFuture ? HandOff.runnable(task) : task;
    Runnable atEnd = submitter == null ? TaskOwner.UNAWAITED : submitter.taskGiven();
    var limit = submitter == null ? null : Giver.limitOnThisThread();
    Runnable once =
        () -> {
          try (Permit.Scope work =
              Work.ofTask(guard.get(), submitter, permit).limitedTo(limit).enterUntilEnd()) {
            held.run();
          } catch (RuntimeException failure) {
            if (submitter != null) {
              submitter.failed(failure);
            }
            throw failure;
          } finally {
            atEnd.run();
          }
        };
    if (isFuture || submitter == null || !submitter.isForListener()) {
      return once;
    }
    return asNoEffect(HandOff.runnable(once));
  }

  /**
   * The guard would make any other task of a listener's an effect, inside which nothing may wait.
   */
  private Runnable asNoEffect(Runnable task) {
    try (Permit.Scope outside = Permit.outside();
        Permit.Scope noTickets = new UnitOfWork(guard.get()).makeCurrent()) {
      return HandOff.runnable(task);
    }
  }
}
