package io.fenceline.cli.notice;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.fenceline.agent.DrainRequest;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a host drained while its cloud announces its end. It shares only a file with the agent, so
 * a service that hangs holds up nothing else. A service that fails neither starts nor ends a drain.
 */
public final class NoticeWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(NoticeWatcher.class);

  /** The shortest notices are of 30 s. */
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final List<Source> sources;
  private final DrainRequest request;
  private boolean isFailing;

  /** An operator may resume the host while the cloud still lists this event. */
  private Optional<String> announced = Optional.empty();

  public NoticeWatcher(Cloud cloud, URI address, DrainRequest request) {
    sources = cloud.sources(new Metadata(address));
    this.request = request;
  }

  /** For the life of the process. */
  public void start() {
    Thread.ofPlatform()
        .daemon()
        .name("fenceline-notices")
        .start(() -> {
          while (true) {
            look(Instant.now());
            sleepUninterruptibly(PAUSE);
          }
        });
  }

  void look(Instant now) {
    try {
      follow(now);
      if (isFailing) {
        LOG.info("The cloud's notices can be read again");
      }
      isFailing = false;
    } catch (IOException | RuntimeException e) {
      if (!isFailing) {
        LOG.warn("Cannot follow the cloud's notices, so the host stays as it is: {}", e.toString());
      }
      isFailing = true;
    }
  }

  private void follow(Instant now) throws IOException {
    Optional<String> event = firstEvent(now);
    if (event.isPresent() && !event.equals(announced) && request.placeNotice()) {
      LOG.warn("The host is draining, since the cloud has announced {}", event.get());
    } else if (event.isEmpty() && request.withdrawNotice()) {
      LOG.info("The event that the cloud announced has passed");
    }
    announced = event;
  }

  /** One source's failure hides no other's event. */
  private Optional<String> firstEvent(Instant now) throws IOException {
    Exception failure = null;
    for (Source source : sources) {
      try {
        Optional<String> event = source.read(now);
        if (event.isPresent()) {
          return event;
        }
      } catch (IOException | RuntimeException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw new IOException(failure.getMessage(), failure);
    }
    return Optional.empty();
  }
}
