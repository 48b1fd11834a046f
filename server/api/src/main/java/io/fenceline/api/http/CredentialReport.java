package io.fenceline.api.http;

import static java.util.Comparator.comparing;

import io.fenceline.api.Token;
import io.fenceline.client.Status;
import io.fenceline.log.CredentialRecord;
import io.fenceline.log.CredentialRecords;
import io.fenceline.log.Service;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the tokens and certificates in use that have no end, or that need the operator. */
public record CredentialReport(Service service, CredentialRecords records) {
  private static final int MOST_LISTED = 200;
  private static final Duration NODE_NOTICE = Duration.ofDays(90);

  /**
   * A token is reported from this long before its end until this long after it. For one with a
   * short life it is a quarter of that life, which its record then states.
   */
  private static final Duration TOKEN_NOTICE = Duration.ofDays(30);

  /** A token for a day or less is for one piece of work, and is meant to end. */
  private static final Duration BRIEF = Duration.ofDays(1);

  private static final String USUAL_NOTICE = "-";

  /** Has the log record a token that has no end or is near it, and that one was then renewed. */
  void sawInUse(Token token, Instant now) {
    String notice =
        token.lifetime().compareTo(TOKEN_NOTICE.multipliedBy(2)) > 0
            ? USUAL_NOTICE
            : token.lifetime().dividedBy(4).toString();
    CredentialRecord record =
        new CredentialRecord(
            token.id(), CredentialRecord.TOKEN, token.name(), token.ends(), 0, notice);
    boolean notable =
        token.isEndless() || (token.lifetime().compareTo(BRIEF) > 0 && isNear(record, now));
    records.keep(
        record,
        () ->
            records
                .find(token.id())
                .map(known -> known.ends().isBefore(token.ends()))
                .orElse(notable));
  }

  /** Those in trouble come first. Certificates of nodes that are not members are left out. */
  public Status.Credentials list(Collection<String> members) {
    Optional<Instant> now = service.agreedTime();
    List<Status.Credential> all =
        records.all().stream()
            .filter(record -> !records.isWithdrawn(record.id()))
            .filter(record ->
                !record.kind().equals(CredentialRecord.NODE) || members.contains(record.name()))
            .flatMap(record -> listed(record, now.map(time -> trouble(record, time)).orElse(null)))
            .sorted(
                comparing((Status.Credential each) -> each.trouble() == null)
                    .thenComparing(each -> each.kind().equals(CredentialRecord.HOST))
                    .thenComparing(Status.Credential::name))
            .toList();
    int shown = Math.min(all.size(), MOST_LISTED);
    return new Status.Credentials(
        (int) all.stream().filter(each -> each.ends() == null).count(),
        (int) all.stream().filter(each -> each.trouble() != null).count(),
        all.subList(0, shown));
  }

  private static Stream<Status.Credential> listed(
      CredentialRecord record, @Nullable String trouble) {
    String ends = record.isEndless() ? null : record.ends().toString();
    return ends != null && trouble == null
        ? Stream.empty()
        : Stream.of(
            new Status.Credential(record.id(), record.kind(), record.name(), ends, trouble));
  }

  private @Nullable String trouble(CredentialRecord record, Instant now) {
    return switch (record.kind()) {
      case CredentialRecord.HOST ->
          records
              .copySeen(record.id())
              .map(time ->
                  "a second copy of it was used at "
                      + time
                      + "; withdraw it, and enrol the host again")
              .orElse(null);
      case CredentialRecord.NODE ->
          now.plus(NODE_NOTICE).isAfter(record.ends()) ? "run 'fenceline node renew'" : null;
      case CredentialRecord.FEEDER ->
          now.plus(NODE_NOTICE).isAfter(record.ends())
              ? "issue this feeder a new credential, and withdraw this one"
              : null;
      default -> isNear(record, now) ? "its holder has not renewed it" : null;
    };
  }

  private static boolean isNear(CredentialRecord token, Instant now) {
    Duration notice =
        token.detail().equals(USUAL_NOTICE) ? TOKEN_NOTICE : Duration.parse(token.detail());
    return Duration.between(now, token.ends()).abs().compareTo(notice) < 0;
  }
}
