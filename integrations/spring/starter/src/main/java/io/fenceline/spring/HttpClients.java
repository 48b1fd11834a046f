package io.fenceline.spring;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.http.HttpRequest;
import org.springframework.http.client.AbstractClientHttpRequestFactoryWrapper;
import org.springframework.http.client.ClientHttpRequestExecution;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.ClientHttpResponse;
import org.springframework.http.client.HttpComponentsClientHttpRequestFactory;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.http.client.support.HttpRequestWrapper;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;

/** Runs each call of Spring's HTTP clients as an effect under the tickets of its thread's work. */
final class HttpClients implements BeanPostProcessor, ClientHttpRequestInterceptor {
  private final Supplier<Guard> guard;

  HttpClients(Supplier<Guard> guard) {
    this.guard = guard;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (bean instanceof RestClient.Builder builder) {
      return builder.requestInterceptors(this::addTo);
    } else if (bean instanceof RestClient client) {
      return client.mutate().requestInterceptors(this::addTo).build();
    } else if (bean instanceof RestTemplate template) {
      addTo(template.getInterceptors());
    } else if (bean.getClass()
        .getName()
        .matches("org\\.springframework\\.boot\\..*\\.RestTemplateBuilder")) {
      // Its package differs between Boot 3 and 4.
      Method add =
          ReflectionUtils.findMethod(bean.getClass(), "additionalInterceptors", Collection.class);
      return requireNonNull(ReflectionUtils.invokeMethod(requireNonNull(add), bean, List.of(this)));
    }
    return bean;
  }

  @Override
  public ClientHttpResponse intercept(
      HttpRequest request, byte[] body, ClientHttpRequestExecution call) throws IOException {
    Work work = Work.orNull();

    List<Ticket> tickets = work != null ? work.tickets() : List.of();
    if (tickets.isEmpty()) {
      tickets = Tickets.withCurrent(tickets);
    }
    if (tickets.isEmpty()) {
      return call.execute(request, body);
    }
    requireWrittenByCaller(request);
    try {
      return guard
          .get()
          .call(tickets, EffectOptions.DEFAULT, effect -> call.execute(request, body));
    } catch (Refused refused) {
      if (work != null) {
        work.refused(refused);
      }
      throw refused.unchecked();
    }
  }

  private void addTo(List<ClientHttpRequestInterceptor> interceptors) {
    if (!interceptors.contains(this)) {
      interceptors.add(0, this);
    }
  }

  /** The guard holds a socket's send queue only for bytes that the effect's own thread wrote. */
  private static void requireWrittenByCaller(HttpRequest request) {
    HttpRequest own = request;
    while (own instanceof HttpRequestWrapper wrapper) {
      own = wrapper.getRequest();
    }
    Object factory = new DirectFieldAccessor(own).getPropertyValue("requestFactory");
    while (factory instanceof AbstractClientHttpRequestFactoryWrapper wrapper) {
      factory = wrapper.getDelegate();
    }
    if (!(factory instanceof HttpComponentsClientHttpRequestFactory
        || factory instanceof SimpleClientHttpRequestFactory)) {
      throw Objections.raise(
          new UnsafeWiringException(
              requireNonNull(factory).getClass().getSimpleName()
                  + " sends from threads of its own, whose sockets cannot be held",
              "Use Apache HttpClient, which the starter brings and Spring Boot picks by default."));
    }
  }
}
