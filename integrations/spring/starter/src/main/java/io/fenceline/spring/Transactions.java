package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.PriorityOrdered;
import org.springframework.transaction.ConfigurableTransactionManager;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.annotation.AnnotationTransactionAttributeSource;
import org.springframework.transaction.interceptor.RollbackRuleAttribute;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Makes any refusal roll a transaction back, and each transaction remember its effects' tickets.
 */
final class Transactions implements BeanPostProcessor, PriorityOrdered {
  private final Supplier<Guard> guard;
  private final Supplier<Reads> reads;

  Transactions(Supplier<Guard> guard, Supplier<Reads> reads) {
    this.guard = guard;
    this.reads = reads;
  }

  /** Spring reads and caches the rules for a method as soon as it looks at the first bean. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (bean instanceof AnnotationTransactionAttributeSource attributes) {
      attributes.addDefaultRollbackRule(new OnRefusal());
    } else if (bean instanceof JtaTransactionManager) {
      throw new UnsafeWiringException(
          "'" + name + "' uses JTA, and a prepared transaction can be committed at any later time",
          "Use a JpaTransactionManager or a JdbcTransactionManager.");
    } else if (bean instanceof ConfigurableTransactionManager manager) {
      if (bean instanceof PlatformTransactionManager) {
        manager.addListener(new Beginnings());
      } else {
        throw new UnsafeWiringException(
            "'" + name + "' runs reactive transactions, whose commits cannot be checked",
            "Use JDBC or JPA.");
      }
    }
    return bean;
  }

  /** It must be no bean, since Boot would add that to the manager a second time. */
  private final class Beginnings implements TransactionExecutionListener {
    @Override
    public void afterBegin(TransactionExecution transaction, @Nullable Throwable failure) {
      if (failure != null
          || transaction.isNested()
          || !TransactionSynchronizationManager.isSynchronizationActive()) {
        return;
      }
      Work own = Work.ofTransaction(guard.get(), reads.get().isStartingThread());
      Permit.Scope work = own.enterUntilEnd();
      TransactionSynchronizationManager.registerSynchronization(
          new TransactionSynchronization() {
            /** An unguarded data source would not ask. */
            @Override
            public void beforeCommit(boolean readOnly) {
              Work current = readOnly ? null : Work.orNull();
              if (current == null) {
                return;
              }
              try {
                current.requireSent();
              } catch (Refused refused) {
                throw Work.refusal(refused);
              }
            }

            @Override
            public void afterCompletion(int status) {
              work.close();
              reads.get().transactionEnded(own);
            }
          });
    }
  }

  /** Spring commits after a checked exception, which a refusal is, and may be wrapped in. */
  private static final class OnRefusal extends RollbackRuleAttribute {
    OnRefusal() {
      super(Refused.class);
    }

    @Override
    public int getDepth(Throwable failure) {
      return Refused.find(failure) == null ? -1 : 0;
    }
  }
}
